-- The schema of one cell. sqlite.py has the same tables, less those that maintain the log.
--
-- Every write is a procedure that commits before it returns, so the server never waits for a client
-- while it holds a row lock. Each one that a scheduler acts on writes on every path: its COMMIT
-- then waits for the standbys, which proves that everything it has read is replicated too.

CREATE TABLE layout (
    schema_version integer NOT NULL,
    cell integer NOT NULL,
    cell_count integer NOT NULL,
    shard_count integer NOT NULL
);

CREATE TABLE schedulers (
    name text COLLATE "C" PRIMARY KEY,
    incarnation bigint NOT NULL,
    address text NOT NULL,
    is_draining boolean NOT NULL,
    heartbeat_count bigint NOT NULL,
    gateway_count integer NOT NULL,
    host_count integer NOT NULL
) WITH (fillfactor = 20);

CREATE TABLE shards (
    shard integer PRIMARY KEY,
    epoch bigint NOT NULL DEFAULT 0,
    owner_incarnation bigint NOT NULL DEFAULT 0,
    commit_number bigint NOT NULL DEFAULT 0,
    log_start bigint NOT NULL DEFAULT 1,
    replay_start bigint NOT NULL DEFAULT 1,
    write_count bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20);

-- Writers of one table queue for the lock that extends its file. Each group of shards therefore has
-- its own partitions of `log` and `results`.
CREATE FUNCTION get_group(shard integer) RETURNS integer IMMUTABLE RETURN shard % 8;
CREATE FUNCTION get_first_segment(shard integer) RETURNS integer IMMUTABLE
    RETURN get_group(shard) * 4;
CREATE FUNCTION get_last_segment(shard integer) RETURNS integer IMMUTABLE
    RETURN get_group(shard) * 4 + 3;

-- One row per commit. A DELETE would dirty each old page again, and log it whole. A group's
-- segments form a ring instead: commits go to the one that `log_heads` names, and `trim_log`
-- truncates those that no shard needs. They have no dead rows to vacuum.
CREATE TABLE log (
    number bigint NOT NULL,
    shard integer NOT NULL,
    segment integer NOT NULL,
    archive_changes jsonb NOT NULL,
    record bytea NOT NULL,
    prompts bytea NOT NULL,
    PRIMARY KEY (shard, number, segment)
) PARTITION BY LIST (segment);
-- Without compression, a prompt is read without the rest of its commit.
ALTER TABLE log ALTER record SET STORAGE EXTERNAL, ALTER prompts SET STORAGE EXTERNAL;

CREATE TABLE log_heads (
    shard_group integer PRIMARY KEY,
    segment integer NOT NULL,
    started_at timestamptz NOT NULL
);

-- IDs rise, so the index grows at one end per shard, and the pages in use do not depend on the
-- amount of history.
CREATE TABLE results (
    id bigint NOT NULL,
    shard integer NOT NULL,
    shard_group integer NOT NULL,
    body bytea NOT NULL,
    PRIMARY KEY (shard, id, shard_group)
) PARTITION BY LIST (shard_group);
ALTER TABLE results ALTER body SET STORAGE EXTERNAL;

-- Values stay in their row up to the page size. A vacuum freezes results at once, so that it
-- rewrites their pages only once. Truncation after a vacuum would take an exclusive lock, to free
-- pages that are about to be reused.
CREATE PROCEDURE create_partitions() LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN 0 .. (SELECT max(get_group(shard)) FROM shards) LOOP
        INSERT INTO log_heads VALUES (i, get_first_segment(i), now());
        FOR segment IN get_first_segment(i) .. get_last_segment(i) LOOP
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

CREATE TABLE programs (
    updated_at double precision NOT NULL,
    shard integer NOT NULL,
    status smallint NOT NULL,
    key text COLLATE "C" PRIMARY KEY,
    state bytea NOT NULL
) WITH (toast_tuple_target = 8160, autovacuum_vacuum_scale_factor = 0.02, vacuum_truncate = false);
ALTER TABLE programs ALTER state SET STORAGE EXTERNAL;
CREATE INDEX dormant_programs ON programs (shard, updated_at) WHERE status = 1;

-- The prompts of unfinished programs that are dormant, or older than their shard's log.
CREATE TABLE archived_prompts (
    call_index integer NOT NULL,
    key text COLLATE "C" NOT NULL,
    content bytea NOT NULL,
    PRIMARY KEY (key, call_index)
) WITH (toast_tuple_target = 8160, vacuum_truncate = false);
ALTER TABLE archived_prompts ALTER content SET STORAGE EXTERNAL;

-- Changes of the archive touch old pages, so a commit only logs them. This is the last commit whose
-- `archive_changes` have been applied, and its `log_start`.
CREATE TABLE archive_positions (
    shard integer PRIMARY KEY,
    commit_number bigint NOT NULL DEFAULT 0,
    log_start bigint NOT NULL DEFAULT 1
) WITH (fillfactor = 20);

-- Called by every write, because a reload can change any of these settings.
CREATE FUNCTION check_durability(requires_standby boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unsafe_setting text := CASE
        WHEN current_setting('fsync') <> 'on' THEN 'fsync'
        WHEN current_setting('full_page_writes') <> 'on' THEN 'full_page_writes'
        WHEN current_setting('synchronous_commit') NOT IN ('on', 'remote_apply')
            THEN 'synchronous_commit'
        WHEN requires_standby AND current_setting('synchronous_standby_names') = ''
            THEN 'synchronous_standby_names'
    END;
BEGIN
    IF unsafe_setting IS NOT NULL THEN
        RAISE invalid_parameter_value USING MESSAGE = format(
            '%s is %L, which can lose acknowledged commits',
            unsafe_setting, current_setting(unsafe_setting));
    END IF;
END $$;

CREATE TYPE read_row AS (shard integer, read_index integer, key text, status smallint, value bytea);

-- `batches` is the JSON form of a list of `Batch`, whose binary parts arrive as arrays instead. It
-- is sorted by shard, so concurrent calls lock in the same order. The numbers in `statuses` are
-- those of `CommitStatus`.
CREATE PROCEDURE commit_batches(
    requires_standby boolean, max_read_bytes bigint,
    batches jsonb, records bytea[], prompt_blocks bytea[],
    result_shards integer[], result_ids bigint[], bodies bytea[],
    program_shards integer[], program_keys text[], program_statuses smallint[], states bytea[],
    OUT statuses smallint[], OUT read_counts integer[], OUT read_rows read_row[]
) LANGUAGE plpgsql AS $$
DECLARE
    batch jsonb;
    batch_shard integer;
    batch_epoch bigint;
    batch_number bigint;
    stored record;
    applied integer[] := '{}';
    found_row record;
    read_bytes bigint;
    earlier_read_bytes bigint;
BEGIN
    PERFORM check_durability(requires_standby);
    FOR i IN 1 .. jsonb_array_length(batches) LOOP
        batch := batches[i - 1];
        batch_shard := batch['shard']::integer;
        batch_epoch := batch['epoch']::bigint;
        batch_number := batch['number']::bigint;
        UPDATE shards SET
            commit_number = batch_number,
            log_start = batch['log_start']::bigint,
            replay_start = batch['replay_start']::bigint
        WHERE shard = batch_shard AND epoch = batch_epoch AND commit_number = batch_number - 1;
        IF FOUND THEN
            statuses[i] := 0;
            applied := applied || batch_shard;
            IF batch['archived_prompts'] <> '[]' THEN
                PERFORM check_references(batch_shard, batch_number, batch['archived_prompts']);
            END IF;
            INSERT INTO log
            SELECT batch_number, batch_shard, segment, jsonb_build_object(
                'added', batch['archived_prompts'], 'dropped', batch['dropped_prompts'],
                'log_start', batch['log_start']), records[i], prompt_blocks[i]
            FROM log_heads WHERE shard_group = get_group(batch_shard);
        ELSE
            UPDATE shards SET write_count = write_count + 1 WHERE shard = batch_shard
                RETURNING epoch, commit_number INTO STRICT stored;
            statuses[i] := CASE
                WHEN stored.epoch > batch_epoch THEN 1
                WHEN stored.epoch < batch_epoch OR stored.commit_number < batch_number THEN 2
                ELSE 0
            END;
        END IF;
    END LOOP;

    IF cardinality(result_ids) > 0 THEN
        INSERT INTO results
        SELECT id, shard, get_group(shard), body
        FROM (SELECT unnest(result_ids), unnest(result_shards), unnest(bodies)) u (id, shard, body)
        WHERE shard = ANY (applied);
    END IF;
    FOR i IN 1 .. cardinality(program_keys) LOOP
        CONTINUE WHEN program_shards[i] <> ALL (applied);
        INSERT INTO programs VALUES (
            date_part('epoch', now()), program_shards[i], program_statuses[i], program_keys[i],
            states[i])
        ON CONFLICT (key) DO UPDATE SET
            updated_at = excluded.updated_at, status = excluded.status, state = excluded.state;
    END LOOP;

    FOR i IN 1 .. jsonb_array_length(batches) LOOP
        read_counts[i] := 0;
        CONTINUE WHEN statuses[i] <> 0;
        batch := batches[i - 1];
        batch_shard := batch['shard']::integer;
        IF batch_shard = ANY (applied) AND batch['dropped_results'] <> '[]' THEN
            DELETE FROM results
            WHERE shard_group = get_group(batch_shard) AND shard = batch_shard
            AND id = ANY (ARRAY(SELECT jsonb_array_elements(batch['dropped_results'])::bigint));
        END IF;
        read_bytes := 0;
        FOR read_index IN 0 .. jsonb_array_length(batch['reads']) - 1 LOOP
            earlier_read_bytes := read_bytes;
            FOR found_row IN SELECT * FROM perform_read(batch_shard, batch['reads'][read_index])
            LOOP
                read_rows := array_append(read_rows, (
                    batch_shard, read_index, found_row.key, found_row.status, found_row.value
                )::read_row);
                read_bytes := read_bytes + length(found_row.value);
                -- A list of programs can end early, but a list of values cannot.
                EXIT WHEN found_row.key IS NOT NULL
                    AND read_bytes - earlier_read_bytes >= max_read_bytes;
            END LOOP;
            read_counts[i] := read_index + 1;
            EXIT WHEN read_bytes >= max_read_bytes;
        END LOOP;
    END LOOP;
    COMMIT;
END $$;

-- A stored reference to a commit outside the log would stop `update_archive` permanently.
CREATE FUNCTION check_references(checked_shard integer, last_number bigint, items jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (
        SELECT FROM archive_positions, jsonb_array_elements(items) AS item
        WHERE shard = checked_shard AND item[2]::bigint NOT BETWEEN log_start AND last_number
    ) THEN
        RAISE 'commit % of shard % archives a prompt outside the log', last_number, checked_shard;
    END IF;
END $$;

-- `reference` is the JSON form of a `PromptReference`.
CREATE FUNCTION read_logged_prompt(read_shard integer, reference jsonb) RETURNS bytea
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT substr(prompts, reference[3]::integer + 1, reference[4]::integer) FROM log
        WHERE shard = read_shard AND number = reference[2]::bigint
        AND segment BETWEEN get_first_segment(read_shard) AND get_last_segment(read_shard));
END $$;

-- Applies the `archive_changes` of the shard's commits up to `last_number`, in order and once each.
CREATE FUNCTION apply_archive_changes(archived_shard integer, last_number bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    applied_number bigint;
    new_log_start bigint;
    changes jsonb;
BEGIN
    SELECT commit_number INTO applied_number FROM archive_positions
        WHERE shard = archived_shard AND commit_number < last_number FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    FOR changes IN
        SELECT archive_changes FROM log
        WHERE shard = archived_shard AND number > applied_number AND number <= last_number
        AND segment BETWEEN get_first_segment(archived_shard) AND get_last_segment(archived_shard)
        ORDER BY number
    LOOP
        new_log_start := changes['log_start']::bigint;
        IF changes['added'] <> '[]' THEN
            INSERT INTO archived_prompts
            SELECT item[1]::integer, item ->> 0, read_logged_prompt(archived_shard, item)
            FROM jsonb_array_elements(changes['added']) AS item
            ON CONFLICT DO NOTHING;
        END IF;
        IF changes['dropped'] <> '[]' THEN
            DELETE FROM archived_prompts
            WHERE key = ANY (ARRAY(SELECT jsonb_array_elements_text(changes['dropped'])));
        END IF;
    END LOOP;
    UPDATE archive_positions SET commit_number = last_number, log_start = new_log_start
        WHERE shard = archived_shard;
END $$;

-- Its transactions lock every segment, so they are short. They need no flush, because one that is
-- lost is repeated, and any truncation that relies on it follows it in the WAL.
-- With `prompt_count`, it stops after the commit that completes that many prompts.
CREATE PROCEDURE update_archive(archived_shard integer, prompt_count integer DEFAULT NULL)
LANGUAGE plpgsql AS $$
DECLARE
    last_number bigint := (SELECT commit_number FROM shards WHERE shard = archived_shard);
    applied_number bigint := (
        SELECT commit_number FROM archive_positions WHERE shard = archived_shard);
    added_count integer;
BEGIN
    IF prompt_count IS NOT NULL THEN
        FOR last_number, added_count IN
            SELECT number, jsonb_array_length(archive_changes['added']) FROM log
            WHERE shard = archived_shard AND number > applied_number AND segment
                BETWEEN get_first_segment(archived_shard) AND get_last_segment(archived_shard)
            ORDER BY number
        LOOP
            prompt_count := prompt_count - added_count;
            EXIT WHEN prompt_count <= 0;
        END LOOP;
    END IF;
    WHILE applied_number < last_number LOOP
        applied_number := least(applied_number + 8, last_number);
        SET LOCAL synchronous_commit = off;
        -- Unlike the row lock, this one is granted in order, so no concurrent call starves.
        PERFORM pg_advisory_xact_lock('archive_positions'::regclass::integer, archived_shard);
        PERFORM apply_archive_changes(archived_shard, applied_number);
        COMMIT;
    END LOOP;
END $$;

-- `read` is the JSON form of a `Read`: its tag, then its fields.
CREATE FUNCTION perform_read(read_shard integer, read jsonb)
RETURNS TABLE (key text, status smallint, value bytea) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    item jsonb;
BEGIN
    IF read ->> 0 = 'program' THEN
        RETURN QUERY SELECT key, status, state FROM programs WHERE key = read ->> 1;
    ELSIF read ->> 0 = 'expired' THEN
        RETURN QUERY SELECT key, status, state FROM programs
            WHERE shard = read_shard AND status = 1 AND updated_at < read[1]::double precision
            ORDER BY updated_at LIMIT read[2]::bigint;
    ELSE
        FOR item IN SELECT jsonb_array_elements(read[1]) LOOP
            IF read ->> 0 = 'results' THEN
                value := (
                    SELECT body FROM results WHERE shard_group = get_group(read_shard)
                    AND shard = read_shard AND id = item::bigint);
            ELSE
                -- A prompt is archived before it leaves the log, so this order cannot miss it.
                value := read_logged_prompt(read_shard, item);
                value := coalesce(value, (
                    SELECT content FROM archived_prompts
                    WHERE key = item ->> 0 AND call_index = item[1]::integer));
            END IF;
            CONTINUE WHEN value IS NULL;
            RETURN NEXT;
        END LOOP;
    END IF;
END $$;

-- It names the partition, because a query on `log` would lock those of other groups too.
CREATE FUNCTION is_segment_needed(segment integer, OUT is_needed boolean) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format(
        'SELECT EXISTS (SELECT FROM archive_positions p
         WHERE log_start <= (SELECT max(number) FROM log_%s WHERE shard = p.shard))', segment)
    INTO is_needed;
END $$;

-- Truncates at most one segment of the shard's ring, and advances the ring's head. After that
-- segment's lock it waits for none that a commit holds, so it cannot deadlock with one.
CREATE PROCEDURE trim_log(
    trimmed_shard integer, max_segment_s double precision, max_segment_bytes_per_shard bigint
) LANGUAGE plpgsql AS $$
DECLARE
    head log_heads;
    first_segment integer := get_first_segment(trimmed_shard);
    last_segment integer := get_last_segment(trimmed_shard);
    next_segment integer;
BEGIN
    SELECT * INTO head FROM log_heads WHERE shard_group = get_group(trimmed_shard)
        FOR UPDATE SKIP LOCKED;
    IF FOUND THEN
        -- Commits queue behind a waiting lock request, so it gives up soon, as during a pg_dump.
        SET LOCAL lock_timeout = '20ms';
        FOR i IN first_segment .. last_segment LOOP
            CONTINUE WHEN pg_relation_size('log_' || i) = 0 OR is_segment_needed(i);
            BEGIN
                EXECUTE format('LOCK log_%s', i);
                IF NOT is_segment_needed(i) THEN  -- A commit can have added a row before the lock.
                    EXECUTE format('TRUNCATE log_%s', i);
                END IF;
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
END $$;

-- `membership` is the JSON form of `Membership`.
CREATE PROCEDURE send_heartbeat(
    requires_standby boolean, new_name text, new_incarnation bigint, new_address text,
    new_is_draining boolean, new_gateway_count integer, new_host_count integer, OUT membership json
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_durability(requires_standby);
    INSERT INTO schedulers VALUES (
        new_name, new_incarnation, new_address, new_is_draining, 1, new_gateway_count,
        new_host_count)
    ON CONFLICT (name) DO UPDATE SET
        incarnation = new_incarnation, address = new_address, is_draining = new_is_draining,
        gateway_count = new_gateway_count, host_count = new_host_count,
        heartbeat_count = schedulers.heartbeat_count + 1;
    membership := json_build_array(
        ARRAY(SELECT json_build_array(name, incarnation, address, is_draining, heartbeat_count,
                                      gateway_count, host_count)
              FROM schedulers ORDER BY name),
        ARRAY(SELECT json_build_array(shard, epoch, owner_incarnation, commit_number)
              FROM shards ORDER BY shard));
    COMMIT;
END $$;

CREATE PROCEDURE remove_scheduler(requires_standby boolean, old_name text, old_incarnation bigint)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_durability(requires_standby);
    DELETE FROM schedulers WHERE name = old_name AND incarnation = old_incarnation;
    UPDATE shards SET write_count = write_count + 1 WHERE shard = 0;
    COMMIT;
END $$;

-- `acquisition` is the JSON form of `Acquisition`, or null if the stored epoch is not `old_epoch`.
CREATE PROCEDURE raise_epoch(
    requires_standby boolean, acquired_shard integer, old_epoch bigint, new_owner bigint,
    OUT acquisition json
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_durability(requires_standby);
    UPDATE shards SET write_count = write_count + 1 WHERE shard = acquired_shard;
    UPDATE shards SET epoch = epoch + 1, owner_incarnation = new_owner
        WHERE shard = acquired_shard AND epoch = old_epoch
        RETURNING json_build_array(epoch, commit_number, log_start, replay_start) INTO acquisition;
    COMMIT;
END $$;

-- Returns a page of consecutive records. `raise_epoch` has proved that they are replicated.
CREATE PROCEDURE read_log(
    read_shard integer, read_epoch bigint, first_number bigint, page_bytes bigint,
    OUT records bytea[]
) LANGUAGE plpgsql AS $$
DECLARE
    stored record;
BEGIN
    records := '{}';
    FOR stored IN
        SELECT number, record FROM log WHERE shard = read_shard AND number >= first_number
        AND segment BETWEEN get_first_segment(read_shard) AND get_last_segment(read_shard)
        AND read_epoch = (SELECT epoch FROM shards WHERE shard = read_shard) ORDER BY number
    LOOP
        EXIT WHEN page_bytes <= 0 OR stored.number <> first_number + cardinality(records);
        records := array_append(records, stored.record);
        page_bytes := page_bytes - length(stored.record);
    END LOOP;
    IF cardinality(records) = 0 THEN
        RAISE 'the log of shard % lacks commit % at epoch %', read_shard, first_number, read_epoch;
    END IF;
    COMMIT;
END $$;
