-- `programs.updated_at` is now on its shard's retention clock, which starts at Unix time.

-- See `Store.hold`. `restored_at_ms` is now the recovery version, and a pending clear is accepted.
UPDATE layout SET restored_at_ms = greatest(restored_at_ms, cleared_at_ms);
ALTER TABLE layout
    ADD hold_version bigint NOT NULL DEFAULT 0, ADD is_held boolean NOT NULL DEFAULT false,
    DROP cleared_at_ms, DROP forced_at_ms;

-- Retention also removes the tombstones of status 4. No earlier release has written one.
CREATE INDEX expiring_tombstones ON programs (shard, updated_at) WHERE status = 4;

-- Version 9 gives the reason for an early vacuum. An ANALYZE would delay it until the pages have been
-- written, and a table with one index has only one plan.
ALTER TABLE programs SET (autovacuum_vacuum_insert_scale_factor = 0, autovacuum_freeze_min_age = 0);
ALTER TABLE stored_keys SET (
    autovacuum_vacuum_insert_scale_factor = 0, autovacuum_analyze_threshold = 2147483647);
DO $$
BEGIN
    FOR i IN 0 .. 7 LOOP
        EXECUTE format('ALTER TABLE results_%s SET (autovacuum_analyze_threshold = 2147483647)', i);
    END LOOP;
END $$;

-- A TOAST table inherits its table's vacuum options only while it has none of its own, and version
-- 14 has given it one. Autovacuum has since rewritten every prompt in the log.
DO $$
DECLARE
    table_name regclass;
    options text;
BEGIN
    FOR table_name, options IN
        SELECT oid, string_agg('toast.' || option, ', ')
        FROM pg_class, unnest(reloptions) AS option
        WHERE relnamespace = current_schema()::regnamespace AND reltoastrelid <> 0
        AND option ~ '^autovacuum_(enabled|vacuum_|freeze_)' GROUP BY oid
    LOOP
        EXECUTE format('ALTER TABLE %s SET (%s)', table_name, options);
    END LOOP;
END $$;
