-- The routines that remove old commits from `log`, and keep every pg_dump complete.

-- It names the partition, because a query on `log` would lock those of other groups too.
CREATE FUNCTION is_segment_needed(segment integer, OUT is_needed boolean) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format(
        'SELECT EXISTS (SELECT FROM archive_positions p WHERE (
             SELECT true FROM log_%s WHERE shard = p.shard AND number >= log_start LIMIT 1))',
        segment)
    INTO is_needed;
END $$;

-- pg_dump takes its snapshot before its locks, and TRUNCATE ignores snapshots. These columns are
-- visible without privileges, but a server can restrict the view `pg_stat_activity`.
CREATE FUNCTION is_dump_running() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN EXISTS (
        SELECT FROM pg_stat_get_activity(NULL)
        WHERE datid = (SELECT datid FROM pg_stat_get_activity(pg_backend_pid()))
        AND application_name = 'pg_dump' AND backend_xmin IS NOT NULL);
END $$;

-- Fails each dump whose snapshot precedes this transaction, since it copies `dump_guard` by the
-- column's former name. This covers a standby, and an `application_name` other than pg_dump.
-- Returns false if it cannot, as when an event trigger rejects the statement.
CREATE FUNCTION invalidate_dumps() RETURNS boolean SECURITY DEFINER LANGUAGE plpgsql AS $$
BEGIN
    LOCK dump_guard;
    EXECUTE format(
        'ALTER TABLE dump_guard RENAME %I TO %I',
        (SELECT attname FROM pg_attribute WHERE attrelid = 'dump_guard'::regclass AND attnum = 1),
        'log_changed_repeat_the_dump_' || left(gen_random_uuid()::text, 8));
    RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
    RAISE;
WHEN OTHERS THEN
    RETURN false;
END $$;
DO $$
BEGIN
    EXECUTE format(
        'ALTER FUNCTION invalidate_dumps() SET search_path = %I, pg_temp', current_schema());
END $$;

-- Truncates at most one segment of the shard's ring, and advances the ring's head. After that
-- segment's lock it waits for none that a commit holds, so it cannot deadlock with one.
-- If a truncation could leave a dump incomplete, it deletes the segment's rows instead, which every
-- snapshot keeps. The caller must then vacuum `deleted_segment`.
CREATE PROCEDURE trim_log(
    trimmed_shard integer, max_segment_s double precision, max_segment_bytes_per_shard bigint,
    INOUT deleted_segment integer DEFAULT NULL
) LANGUAGE plpgsql AS $$
DECLARE
    head log_heads;
    first_segment integer := get_first_segment(trimmed_shard);
    last_segment integer := get_last_segment(trimmed_shard);
    next_segment integer;
BEGIN
    PERFORM check_writable();
    PERFORM check_shards();
    SELECT * INTO head FROM log_heads WHERE shard_group = get_group(trimmed_shard)
        FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        -- Commits queue behind a waiting lock request, so it gives up soon, as during a pg_dump.
        SET LOCAL lock_timeout = '20ms';
        FOR i IN first_segment .. last_segment LOOP
            CONTINUE WHEN pg_relation_size('log_' || i) = 0 OR is_segment_needed(i);
            BEGIN
                EXECUTE format('LOCK log_%s', i);
                EXIT WHEN is_segment_needed(i);  -- A commit can have added a row before the lock.
                EXIT WHEN is_dump_running();
                IF NOT invalidate_dumps() THEN
                    deleted_segment := i;
                    RAISE lock_not_available;  -- This releases the segment's lock.
                END IF;
                EXECUTE format('TRUNCATE log_%s', i);
            EXCEPTION WHEN lock_not_available THEN
            END;
            EXIT;
        END LOOP;
        next_segment := CASE head.segment WHEN last_segment THEN first_segment
            ELSE head.segment + 1 END;
        IF pg_relation_size('log_' || next_segment) = 0 AND (
            abs(date_part('epoch', now() - head.started_at)) >= max_segment_s
            OR pg_table_size('log_' || head.segment) >= max_segment_bytes_per_shard
                * (SELECT count(*) FROM shards WHERE get_group(shard) = head.shard_group)
        ) THEN
            UPDATE log_heads SET segment = next_segment, started_at = now()
                WHERE shard_group = head.shard_group;
        END IF;
    END IF;
    COMMIT;
    IF deleted_segment IS NOT NULL THEN
        EXECUTE format(
            'DELETE FROM log_%s AS old WHERE number
                 < (SELECT log_start FROM archive_positions WHERE shard = old.shard)',
            deleted_segment);
        COMMIT;
    END IF;
END $$;
