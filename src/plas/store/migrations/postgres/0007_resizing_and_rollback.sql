ALTER TABLE layout
    ADD stop_reason text,
    ADD map_version bigint NOT NULL DEFAULT 0,
    ADD slot_map bytea NOT NULL DEFAULT '';

ALTER TABLE schedulers ADD round_trip_us bigint NOT NULL DEFAULT 0;

-- While a program moves, two shards hold its key.
ALTER TABLE programs DROP CONSTRAINT programs_pkey, ADD PRIMARY KEY (shard, key);

ALTER TABLE archived_prompts ADD shard integer NOT NULL DEFAULT 0;

-- Every group of shards gets its partitions now, so that adding a shard locks no table.
-- Values stay in their row up to the page size. A vacuum freezes results at once, so that it
-- rewrites their pages only once. Truncation after a vacuum would take an exclusive lock, to free
-- pages that are about to be reused.
DO $$
BEGIN
    FOR i IN (SELECT count(*) FROM log_heads) .. 7 LOOP
        INSERT INTO log_heads VALUES (i, i * 4, now());
        FOR segment IN i * 4 .. i * 4 + 3 LOOP
            EXECUTE format(
                'CREATE TABLE log_%1$s PARTITION OF log FOR VALUES IN (%1$s)
                 WITH (toast_tuple_target = 8160, autovacuum_enabled = false)', segment);
        END LOOP;
        EXECUTE format(
            'CREATE TABLE results_%1$s PARTITION OF results FOR VALUES IN (%1$s) WITH (
                toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.02,
                autovacuum_freeze_min_age = 0, vacuum_truncate = false)', i);
    END LOOP;
END $$;
