-- The routines that join, stop, hold and recover a store. `layout.restored_at_ms` is its recovery version.

CREATE PROCEDURE join_fleet(new_version bigint, new_body bytea, new_shard_count integer)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE layout SET map_version = map_version;
    PERFORM check_writable();
    UPDATE layout SET restored_at_ms = new_version
        WHERE map_version = 0 AND NOT EXISTS (SELECT FROM shards WHERE epoch > 0);
    IF FOUND THEN
        PERFORM store_slot_map(new_version, new_body, new_shard_count);
    END IF;
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE PROCEDURE set_stop_reason(reason text, recovery_version bigint) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_fleet();
    UPDATE layout SET
        stop_reason = CASE WHEN restored_at_ms <= recovery_version THEN reason ELSE stop_reason END;
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE PROCEDURE raise_epochs(min_epoch bigint) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_writable();
    PERFORM FROM shards ORDER BY shard FOR UPDATE;
    UPDATE shards SET epoch = greatest(epoch, min_epoch);
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE PROCEDURE hold_store(new_hold_version bigint) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_fleet();
    UPDATE layout SET is_held = is_held;
    UPDATE layout SET hold_version = new_hold_version, is_held = true
        WHERE greatest(hold_version, map_version) < new_hold_version;
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE PROCEDURE add_tombstones(
    old_hold_version bigint, row_shard integer, row_keys text[], row_states bytea[]
) LANGUAGE plpgsql AS $$
DECLARE
    has_hold boolean;
BEGIN
    PERFORM check_fleet();
    UPDATE layout SET is_held = is_held
        RETURNING hold_version * is_held::integer = old_hold_version INTO has_hold;
    WITH added AS (
        INSERT INTO stored_keys
        SELECT row_shard, 'p', convert_to(unnest(row_keys), 'UTF8') WHERE has_hold
        ON CONFLICT DO NOTHING RETURNING convert_from(key, 'UTF8') AS key)
    INSERT INTO programs SELECT 0, row_shard, 2, key, state, compute_checksums(state)
    FROM added JOIN unnest(row_keys, row_states) AS item (key, state) USING (key)
    ON CONFLICT DO NOTHING;
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE PROCEDURE release_store(
    old_hold_version bigint, new_version bigint, new_body bytea, new_shard_count integer,
    recovery_version bigint, OUT is_released boolean
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_fleet();
    UPDATE layout SET is_held = is_held RETURNING hold_version = old_hold_version INTO is_released;
    UPDATE layout SET is_held = false WHERE is_held AND is_released;
    IF FOUND THEN
        PERFORM store_slot_map(new_version, new_body, new_shard_count);
        PERFORM FROM shards ORDER BY shard FOR UPDATE;
        UPDATE shards SET epoch = epoch + 1 WHERE epoch > 0;
        UPDATE layout SET restored_at_ms = recovery_version, stop_reason = NULL
            WHERE recovery_version > 0;
    END IF;
    COMMIT;
    PERFORM confirm_replication();
END $$;
