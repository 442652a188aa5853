-- A report names what is lost, so that the damage of another row starts another repair.
DELETE FROM loss_reports;
ALTER TABLE loss_reports RENAME table_name TO message;

-- Without truncation, a page that has had a row never consists of zeros again. The members of the
-- replicated store rely on that to find a zeroed page.
DO $$
DECLARE
    table_name regclass;
BEGIN
    FOR table_name IN
        SELECT oid FROM pg_class WHERE relnamespace = current_schema()::regnamespace AND relkind = 'r'
    LOOP
        EXECUTE format(
            'ALTER TABLE %s SET (vacuum_truncate = false, toast.vacuum_truncate = false)', table_name);
    END LOOP;
END $$;

-- The checksums of `compute_checksums` for the values that earlier releases have written. A row of
-- these tables uses TOAST only above 8,160 bytes. A damaged value must not prevent the upgrade.
CREATE FUNCTION hash_stored_value(value bytea) RETURNS bytea LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT string_agg(substr(sha256(substr(value, start, 32768)), 1, 8), '' ORDER BY start)
        FROM generate_series(1, length(value), 32768) AS start);
EXCEPTION WHEN data_corrupted THEN
    RETURN NULL;
END $$;
UPDATE results SET checksums = hash_stored_value(body)
    WHERE checksums IS NULL AND length(body) > 5000;
UPDATE programs SET checksums = hash_stored_value(state)
    WHERE checksums IS NULL AND length(state) > 5000;
UPDATE archived_prompts SET content_checksums = hash_stored_value(content)
    WHERE content_checksums IS NULL AND length(content) > 5000;
DROP FUNCTION hash_stored_value;

-- ANALYZE keeps samples of a column in `pg_statistic`, where they outlast a deletion. A change to
-- the same type removes those without rewriting the table, but it also resets the storage.
DO $$
DECLARE
    names text[];
BEGIN
    FOREACH names SLICE 1 IN ARRAY '{{log, record}, {log, prompts}, {results, body},
        {programs, state}, {archived_prompts, content}}'::text[]
    LOOP
        BEGIN
            EXECUTE format('ALTER TABLE %I ALTER %I TYPE bytea', VARIADIC names);
        EXCEPTION WHEN feature_not_supported THEN  -- An operator's view uses the column.
        END;
        EXECUTE format(
            'ALTER TABLE %1$I ALTER %2$I SET STORAGE EXTERNAL, ALTER %2$I SET STATISTICS 0',
            VARIADIC names);
    END LOOP;
END $$;

-- It has no rows. See `invalidate_dumps`.
CREATE TABLE dump_guard (log_changed_repeat_the_dump boolean);
