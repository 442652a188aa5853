-- The routines of one cell's schema. Every migration drops them and runs this file again.
--
-- Every write is a procedure that commits before it returns, so the server never waits for a client
-- while it holds a row lock. Each one that a scheduler acts on writes on every path: its COMMIT
-- and `confirm_replication` then wait for the standbys, which proves that everything it has read is
-- replicated too.
--
-- A plain RAISE is a permanent error, and `object_not_in_prerequisite_state` a transient one.

-- Writers of one table queue for the lock that extends its file. Each group of shards therefore has
-- its own partitions of `log` and `results`.
CREATE FUNCTION get_group(shard integer) RETURNS integer IMMUTABLE RETURN shard % 8;
CREATE FUNCTION get_first_segment(shard integer) RETURNS integer IMMUTABLE
    RETURN get_group(shard) * 4;
CREATE FUNCTION get_last_segment(shard integer) RETURNS integer IMMUTABLE
    RETURN get_group(shard) * 4 + 3;

-- Returns the length that a value had before `compress_value`.
CREATE FUNCTION count_value_bytes(value bytea) RETURNS bigint IMMUTABLE
    RETURN CASE substr(value, 1, 1)
        WHEN '\xc1' THEN ('x' || encode(substr(value, 2, 4), 'hex'))::bit(32)::bigint
        ELSE length(value)
    END;

-- Gives a schema without a fleet to the session's fleet, and rejects the session of any other.
CREATE FUNCTION check_fleet() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    session_tag text := coalesce(current_setting('plas.fleet_tag', true), '');
BEGIN
    IF session_tag <> '' AND session_tag IS DISTINCT FROM (SELECT fleet_tag FROM layout) THEN
        UPDATE layout SET fleet_tag = session_tag WHERE fleet_tag IS NULL;
        IF session_tag <> (SELECT fleet_tag FROM layout) THEN
            RAISE 'schema % belongs to a fleet with another `secret` or `fleet_id`; use another '
                'database, or take over its data with `plas store --config FILE --cell % --adopt`',
                current_schema(), (SELECT cell FROM layout);
        END IF;
    END IF;
END $$;

-- Every write calls this first, because a migration, a rollback or a reload can come at any time.
-- A migration locks `layout` first, so an earlier use of another table would deadlock with it.
CREATE FUNCTION check_writable() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    stored record;
    risk text;
BEGIN
    PERFORM check_fleet();
    SELECT schema_version, stop_reason, is_held, restored_at_ms INTO STRICT stored FROM layout;
    IF (stored.schema_version <= nullif(current_setting('plas.schema_version', true), '')::integer)
        IS NOT TRUE
    THEN
        RAISE 'the store has schema version %; upgrade this scheduler', stored.schema_version;
    ELSIF stored.schema_version < current_setting('plas.min_schema_version', true)::integer THEN
        RAISE 'the store has schema version %; finalize the previous upgrade', stored.schema_version;
    -- `plas restore` starts no server, so it records its time as a setting of the data directory.
    ELSIF stored.is_held
        OR nullif(current_setting('plas.restored_at_ms', true), '')::bigint > stored.restored_at_ms
    THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE =
            'the store is a restored backup, or `plas init` or `plas recover` has not ended; run '
            '`plas recover --accept-loss`, or repeat the interrupted command';
    ELSIF stored.stop_reason IS NOT NULL THEN
        RAISE '%', stored.stop_reason;
    END IF;
    risk := find_durability_risk();
    IF risk IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = risk;
    END IF;
END $$;

CREATE FUNCTION create_shards(shard_count integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_shards();
    INSERT INTO shards (shard)
        SELECT generate_series((SELECT count(*) FROM shards), shard_count - 1);
    INSERT INTO archive_positions (shard)
        SELECT generate_series((SELECT count(*) FROM archive_positions), shard_count - 1);
END $$;

-- No owner advances the `log_start` of a removed shard, whose rows would keep the segments of its
-- whole group from being truncated.
CREATE FUNCTION discard_logs(first_removed_shard integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    removed record;
BEGIN
    FOR removed IN
        SELECT shard, commit_number FROM shards
        WHERE shard >= first_removed_shard AND log_start <= commit_number ORDER BY shard FOR UPDATE
    LOOP
        PERFORM apply_archive_changes(removed.shard, removed.commit_number);
        UPDATE shards SET
            epoch = epoch + 1, owner_incarnation = 0,
            log_start = commit_number + 1, replay_start = commit_number + 1
        WHERE shard = removed.shard;
        UPDATE archive_positions SET log_start = commit_number + 1 WHERE shard = removed.shard;
    END LOOP;
END $$;

CREATE FUNCTION get_slice(data bytea, bounds jsonb) RETURNS bytea IMMUTABLE
    RETURN substr(data, (bounds -> 0)::integer, (bounds -> 1)::integer);

CREATE FUNCTION split_call_keys(data bytea, bounds jsonb) RETURNS SETOF bytea IMMUTABLE
LANGUAGE sql AS $$
    SELECT substr(data, start, 16)
    FROM generate_series(bounds[0]::integer, bounds[0]::integer + bounds[1]::integer - 1, 16) AS start
$$;

CREATE FUNCTION upsert_programs(batch_shard integer, batch jsonb, data bytea) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    upserted_count integer;
BEGIN
    LOOP
        INSERT INTO programs
        SELECT batch['uptime_s']::double precision
                - coalesce((batch['idle_durations_s'] -> (item ->> 2))::double precision, 0),
            batch_shard, (item -> 3)::smallint, item ->> 2, get_slice(data, item),
            compute_checksums(get_slice(data, item))
        FROM jsonb_array_elements(batch['programs']) AS item
        ON CONFLICT (shard, key) DO UPDATE SET
            updated_at = excluded.updated_at, status = excluded.status, state = excluded.state,
            checksums = excluded.checksums
        WHERE (programs.shard, programs.key) = (excluded.shard, excluded.key);
        GET DIAGNOSTICS upserted_count = ROW_COUNT;
        EXIT WHEN upserted_count = jsonb_array_length(batch['programs']);
        PERFORM detach_stale_entries(
            batch_shard, ARRAY(SELECT jsonb_array_elements(batch['programs']) ->> 2));
    END LOOP;
END $$;

CREATE FUNCTION apply_batch(batch_shard integer, batch_number bigint, batch jsonb, data bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    dropped_key text;
    dropped_id bigint;
BEGIN
    IF batch['archived_prompts'] <> '[]' THEN
        PERFORM check_references(batch_shard, batch_number, batch['archived_prompts']);
    END IF;
    UPDATE shards SET
        commit_number = batch_number,
        log_start = batch['log_start']::bigint,
        replay_start = batch['replay_start']::bigint
    WHERE shard = batch_shard;
    INSERT INTO log
    SELECT batch_number, batch_shard, segment,
        jsonb_build_object(
            'added', batch['archived_prompts'], 'dropped', batch['dropped_prompts'],
            'log_start', batch['log_start']),
        get_slice(data, batch['record']), get_slice(data, batch['prompts']),
        compute_checksums(get_slice(data, batch['record'])),
        compute_checksums(get_slice(data, batch['prompts']))
    FROM log_heads WHERE shard_group = get_group(batch_shard);
    IF NOT FOUND THEN
        PERFORM report_lost_row('log_heads', format('shard_group = %s', get_group(batch_shard)));
    END IF;
    IF batch['results'] <> '[]' THEN
        INSERT INTO results
        SELECT (item -> 2)::bigint, batch_shard, get_group(batch_shard), get_slice(data, item),
            compute_checksums(get_slice(data, item))
        FROM jsonb_array_elements(batch['results']) AS item;
        INSERT INTO stored_keys SELECT batch_shard, 'r', int8send((item -> 2)::bigint)
        FROM jsonb_array_elements(batch['results']) AS item;
    END IF;
    IF batch['programs'] <> '[]' THEN
        PERFORM upsert_programs(batch_shard, batch, data);
        INSERT INTO stored_keys SELECT batch_shard, 'p', convert_to(item ->> 2, 'UTF8')
        FROM jsonb_array_elements(batch['programs']) AS item ON CONFLICT DO NOTHING;
    END IF;
    IF batch['dropped_results'] <> '[]' THEN
        FOR dropped_id IN SELECT jsonb_array_elements(batch['dropped_results'])::bigint LOOP
            DELETE FROM results WHERE shard_group = get_group(batch_shard) AND shard = batch_shard
            AND id = dropped_id AND get_row_id(shard, id) = get_row_id(batch_shard, dropped_id);
        END LOOP;
        PERFORM delete_stored_keys(batch_shard, 'r',
            ARRAY(SELECT int8send(jsonb_array_elements(batch['dropped_results'])::bigint)));
    END IF;
    FOR dropped_key IN SELECT jsonb_array_elements_text(batch['dropped_programs']) LOOP
        DELETE FROM programs WHERE shard = batch_shard AND key = dropped_key
        AND get_row_id(shard, key) = get_row_id(batch_shard, dropped_key);
        PERFORM delete_stored_keys(batch_shard, 'p', ARRAY[convert_to(dropped_key, 'UTF8')]);
        PERFORM delete_call_keys(batch_shard, dropped_key, NULL);
    END LOOP;
    IF batch['call_keys'] <> '[]' THEN
        WITH entries AS (
            SELECT batch_shard AS shard, call_key, item ->> 2
            FROM jsonb_array_elements(batch['call_keys']) AS item,
                split_call_keys(data, item) AS call_key
        ), added AS (INSERT INTO call_index TABLE entries ON CONFLICT DO NOTHING RETURNING *)
        INSERT INTO stored_keys SELECT batch_shard, 'c'::"char", call_key FROM entries
        UNION ALL SELECT batch_shard, 'e', get_child_key(key, call_key) FROM added
        ON CONFLICT DO NOTHING;
    END IF;
    IF batch['dropped_call_keys'] <> '[]' THEN
        PERFORM delete_call_keys(batch_shard, item ->> 2, ARRAY(SELECT split_call_keys(data, item)))
        FROM jsonb_array_elements(batch['dropped_call_keys']) AS item;
    END IF;
END $$;

-- `batches` is the JSON form of a list of `Batch`, with the start and length in `data` for each
-- binary value. It is sorted by shard, so concurrent calls lock in the same order. The numbers in
-- `statuses` are those of `CommitStatus`.
CREATE PROCEDURE commit_batches(
    max_read_bytes bigint, batches jsonb, data bytea,
    OUT statuses smallint[], OUT read_counts integer[], OUT read_rows read_row[]
) LANGUAGE plpgsql AS $$
DECLARE
    batch jsonb;
    batch_shard integer;
    batch_epoch bigint;
    batch_number bigint;
    stored record;
    found_row record;
    read_bytes bigint;
    message_lsn pg_lsn;
    sleep_count integer := 0;
BEGIN
    PERFORM check_writable();
    -- A pipelined batch waits for its predecessor. If it were sent again instead, the next one would
    -- overtake it in turn. All waits precede the first lock, which would block those predecessors.
    FOR i IN 0 .. jsonb_array_length(batches) - 1 LOOP
        batch_shard := batches[i]['shard']::integer;
        batch_epoch := batches[i]['epoch']::bigint;
        batch_number := batches[i]['number']::bigint;
        WHILE sleep_count < 250 LOOP
            PERFORM FROM shards WHERE shard = batch_shard
                AND epoch = batch_epoch AND commit_number < batch_number - 1;
            EXIT WHEN NOT FOUND;
            PERFORM pg_sleep(0.001);
            sleep_count := sleep_count + 1;
        END LOOP;
    END LOOP;
    FOR i IN 1 .. jsonb_array_length(batches) LOOP
        batch := batches[i - 1];
        batch_shard := batch['shard']::integer;
        batch_epoch := batch['epoch']::bigint;
        batch_number := batch['number']::bigint;
        SELECT epoch, commit_number INTO stored FROM shards WHERE shard = batch_shard FOR UPDATE;
        IF (batch ->> 'recovery_version')::bigint < (SELECT restored_at_ms FROM layout) THEN
            statuses[i] := 1;
        ELSIF NOT FOUND THEN  -- The store is older than the shard.
            PERFORM check_shards();
            statuses[i] := 2;
        ELSIF stored.epoch = batch_epoch AND stored.commit_number = batch_number - 1 THEN
            PERFORM apply_batch(batch_shard, batch_number, batch, data);
            statuses[i] := 0;
        ELSE
            statuses[i] := CASE
                WHEN stored.epoch > batch_epoch THEN 1
                WHEN stored.epoch < batch_epoch OR stored.commit_number < batch_number THEN 2
                ELSE 0
            END;
        END IF;
    END LOOP;

    SET LOCAL plas.skips_table_scans = on;
    FOR i IN 1 .. jsonb_array_length(batches) LOOP
        read_counts[i] := 0;
        CONTINUE WHEN statuses[i] <> 0;
        batch := batches[i - 1];
        batch_shard := batch['shard']::integer;
        read_bytes := 0;
        FOR read_index IN 0 .. jsonb_array_length(batch['reads']) - 1 LOOP
            FOR found_row IN
                SELECT * FROM try_read(batch_shard, batch['reads'][read_index], max_read_bytes)
            LOOP
                read_rows := array_append(read_rows, (
                    batch_shard, read_index, found_row.key, found_row.status, found_row.value
                )::read_row);
                read_bytes := read_bytes + CASE batch['reads'][read_index] ->> 0
                    WHEN 'results' THEN count_value_bytes(found_row.value)
                    ELSE length(found_row.value)
                END;
            END LOOP;
            read_counts[i] := read_index + 1;
            EXIT WHEN read_bytes >= max_read_bytes;
        END LOOP;
    END LOOP;
    -- The first commit releases the locks for the next batch. The second one follows it in the WAL,
    -- and waits until the primary and a standby have flushed both.
    SET LOCAL synchronous_commit = off;
    COMMIT;
    message_lsn := pg_logical_emit_message(true, 'plas', '');
    COMMIT;
    PERFORM confirm_replication(message_lsn);
END $$;

-- A stored reference to a commit outside the log would stop `update_archive` permanently.
CREATE FUNCTION check_references(checked_shard integer, last_number bigint, items jsonb)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (
        SELECT FROM shards, jsonb_array_elements(items) AS item
        WHERE shard = checked_shard AND item[2]::bigint NOT BETWEEN log_start AND last_number
    ) THEN
        RAISE 'commit % of shard % archives a prompt outside the log', last_number, checked_shard;
    END IF;
END $$;

-- `reference` is the JSON form of a `PromptReference`.
CREATE FUNCTION read_logged_prompt(read_shard integer, reference jsonb) RETURNS bytea
LANGUAGE plpgsql AS $$
DECLARE
    prompt bytea;
BEGIN
    prompt := (
        SELECT verify_value('log', prompts, checksums, reference[3]::integer, reference[4]::integer)
        FROM find_commit(read_shard, reference[2]::bigint));
    IF prompt IS NULL THEN
        PERFORM check_commit(read_shard, reference[2]::bigint);
    END IF;
    RETURN prompt;
END $$;

-- Applies the `archive_changes` of the shard's commits up to `last_number`, in order and once each.
CREATE FUNCTION apply_archive_changes(archived_shard integer, last_number bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    applied_number bigint;
    new_log_start bigint;
    logged_number bigint;
    changes jsonb;
    dropped_key text;
    dropped_index integer;
BEGIN
    SELECT commit_number INTO applied_number FROM archive_positions
        WHERE shard = archived_shard AND commit_number < last_number FOR UPDATE;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    FOR logged_number, changes IN
        SELECT number, archive_changes FROM log
        WHERE shard = archived_shard AND number > applied_number AND number <= last_number
        AND segment BETWEEN get_first_segment(archived_shard) AND get_last_segment(archived_shard)
        AND shard + 0 = archived_shard ORDER BY number
    LOOP
        EXIT WHEN logged_number <> applied_number + 1;
        applied_number := logged_number;
        new_log_start := changes['log_start']::bigint;
        IF changes['added'] <> '[]' THEN
            -- A former program with the same key can have left a row.
            INSERT INTO archived_prompts AS stored
                (shard, key, call_index, content, content_checksums)
            SELECT archived_shard, item ->> 0, item[1]::integer, prompt, compute_checksums(prompt)
            FROM (
                SELECT item, read_logged_prompt(archived_shard, item) AS prompt
                FROM (
                    SELECT DISTINCT ON (item[0], item[1]) item
                    FROM jsonb_array_elements(changes['added']) WITH ORDINALITY AS items (item, n)
                    ORDER BY item[0], item[1], n DESC) AS latest) AS added
            ON CONFLICT (shard, key, call_index) DO UPDATE
            SET content = excluded.content, content_checksums = excluded.content_checksums
            WHERE (stored.shard, stored.key, stored.call_index)
                = (excluded.shard, excluded.key, excluded.call_index)
            AND coalesce(stored.content_checksums, stored.content)
                <> coalesce(excluded.content_checksums, excluded.content);
            INSERT INTO stored_keys
            SELECT archived_shard, 'a', get_child_key(item ->> 0, int4send(item[1]::integer))
            FROM jsonb_array_elements(changes['added']) AS item ON CONFLICT DO NOTHING;
        END IF;
        FOR dropped_key, dropped_index IN
            SELECT CASE jsonb_typeof(item) WHEN 'array' THEN item ->> 0 ELSE item #>> '{}' END,
                item[1]::integer
            FROM jsonb_array_elements(changes['dropped']) AS item
        LOOP
            DELETE FROM archived_prompts WHERE shard = archived_shard AND key = dropped_key
            AND get_row_id(shard, key) = get_row_id(archived_shard, dropped_key)
            AND (dropped_index IS NULL OR call_index = dropped_index);
            DELETE FROM stored_keys WHERE ctid = ANY (ARRAY(
                SELECT tid FROM list_child_keys(archived_shard, 'a', dropped_key)
                WHERE dropped_index IS NULL OR suffix = int4send(dropped_index)));
        END LOOP;
    END LOOP;
    IF applied_number < last_number THEN
        PERFORM report_lost_commit(archived_shard, applied_number + 1);
    END IF;
    UPDATE archive_positions SET commit_number = last_number, log_start = new_log_start
        WHERE shard = archived_shard;
END $$;

-- Its transactions lock every segment, so they are short. They need no flush, because one that is
-- lost is repeated, and any truncation that relies on it follows it in the WAL.
-- With `prompt_count`, it stops after the commit that completes that many prompts.
CREATE PROCEDURE update_archive(archived_shard integer, prompt_count integer DEFAULT NULL)
LANGUAGE plpgsql AS $$
DECLARE
    last_number bigint;
    applied_number bigint;
    added_count integer;
BEGIN
    PERFORM check_writable();
    last_number := (SELECT commit_number FROM shards WHERE shard = archived_shard);
    applied_number := (SELECT commit_number FROM archive_positions WHERE shard = archived_shard);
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

-- `read` is the JSON form of a `Read`: its tag, then its fields. `max_read_bytes` ends a list of
-- programs early, but not a list of values.
CREATE FUNCTION perform_read(read_shard integer, read jsonb, max_read_bytes bigint)
RETURNS TABLE (key text, status smallint, value bytea) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    item jsonb;
    listed_key text;
    expired programs;
BEGIN
    IF read ->> 0 = 'program' THEN
        PERFORM check_program(read_shard, read ->> 1);
        FOR item IN SELECT jsonb_array_elements(read[2]) LOOP
            PERFORM check_call(read_shard, decode(item ->> 0, 'base64'));
            RETURN QUERY SELECT NULL::text, NULL::smallint, call_key || convert_to(key, 'UTF8')
                FROM find_call(read_shard, decode(item ->> 0, 'base64'));
        END LOOP;
        RETURN QUERY SELECT key, status, verify_value('programs', state, checksums)
            FROM find_program(read_shard, read ->> 1);
    ELSIF read ->> 0 = 'call_keys' THEN
        PERFORM check_program_calls(read_shard, read ->> 1);
        RETURN QUERY SELECT NULL::text, NULL::smallint, call_key
            FROM list_program_calls(read_shard, read ->> 1);
    ELSIF read ->> 0 = 'keys' THEN
        -- The union contains the whole page of keys if either table is intact.
        FOR listed_key IN
            SELECT convert_from(bytes, 'UTF8') FROM (
                (SELECT shard, 'p'::"char" AS kind, convert_to(key, 'UTF8') AS bytes FROM programs
                 WHERE shard = read_shard AND key > read ->> 1 ORDER BY key LIMIT read[2]::bigint)
                UNION
                (SELECT shard, kind, key FROM stored_keys WHERE shard = read_shard AND kind = 'p'
                 AND key > convert_to(read ->> 1, 'UTF8') ORDER BY key LIMIT read[2]::bigint)
            ) AS page
            WHERE shard + 0 = read_shard AND kind::text = 'p'
            AND bytes > convert_to(read ->> 1, 'UTF8') ORDER BY bytes LIMIT read[2]::bigint
        LOOP
            -- A lost program counts as dormant, so that only its own read fails.
            RETURN QUERY SELECT listed_key, listed_status, ''::bytea FROM coalesce(
                (SELECT status FROM find_program(read_shard, listed_key)),
                (SELECT 1::smallint
                 FROM find_stored_key(read_shard, 'p', convert_to(listed_key, 'UTF8')))
            ) AS listed_status WHERE listed_status IS NOT NULL;
        END LOOP;
    ELSIF read ->> 0 = 'expired' THEN
        FOR expired IN SELECT DISTINCT ON (updated_at, key) * FROM (
            SELECT * FROM list_expired(read_shard, read) LIMIT read[2]::bigint
        ) AS page ORDER BY updated_at, key
        LOOP
            RETURN QUERY SELECT expired.key, expired.status,
                verify_value('programs', expired.state, expired.checksums);
            max_read_bytes := max_read_bytes - length(expired.state);
            EXIT WHEN max_read_bytes <= 0;
        END LOOP;
    ELSE
        FOR item IN SELECT jsonb_array_elements(read[1]) LOOP
            IF read ->> 0 = 'results' THEN
                value := (
                    SELECT verify_value('results', body, checksums)
                    FROM find_result(read_shard, item::bigint));
                PERFORM check_result(read_shard, item::bigint) WHERE value IS NULL;
            ELSE
                -- A prompt is archived before it leaves the log, so this order cannot miss it.
                value := read_logged_prompt(read_shard, item);
                value := coalesce(value, (
                    SELECT verify_value('archived_prompts', content, checksums)
                    FROM find_archived_prompt(read_shard, item ->> 0, item[1]::integer)));
                PERFORM check_archived_prompt(read_shard, item ->> 0, item[1]::integer)
                WHERE value IS NULL;
            END IF;
            CONTINUE WHEN value IS NULL;
            RETURN NEXT;
        END LOOP;
    END IF;
END $$;

-- A read of damaged data returns one row with the error message as its key. Its status is -1 if the
-- damaged rows can be deleted or replaced, and -2 if PostgreSQL rejects their page. The programs of
-- a `ReadExpired` follow that row, as does the second copy of the keys of a `ReadCallKeys`.
CREATE FUNCTION try_read(read_shard integer, read jsonb, max_read_bytes bigint)
RETURNS TABLE (key text, status smallint, value bytea) LANGUAGE plpgsql AS $$
DECLARE
    reported_table text;
BEGIN
    RETURN QUERY SELECT * FROM perform_read(read_shard, read, max_read_bytes);
EXCEPTION WHEN data_corrupted THEN
    GET STACKED DIAGNOSTICS reported_table = TABLE_NAME;
    status := CASE WHEN reported_table <> '' OR SQLERRM ~ ' pg_toast_\d+$' THEN -1 ELSE -2 END;
    RETURN QUERY SELECT SQLERRM, status, ''::bytea;
    IF read ->> 0 = 'expired' THEN
        RETURN QUERY SELECT * FROM read_each_expired(read_shard, read, max_read_bytes);
    ELSIF read ->> 0 = 'call_keys' AND status = -1 THEN
        RETURN QUERY SELECT NULL::text, NULL::smallint, call_key FROM (
            SELECT suffix FROM list_child_keys(read_shard, 'e', read ->> 1)
            UNION SELECT call_key FROM list_program_calls(read_shard, read ->> 1)
        ) AS entries (call_key);
    END IF;
END $$;

-- Performs a `ReadExpired` in which a damaged row is dormant with an empty state, or is omitted if
-- its page is invalid.
CREATE FUNCTION read_each_expired(read_shard integer, read jsonb, max_read_bytes bigint)
RETURNS TABLE (key text, status smallint, value bytea) LANGUAGE plpgsql AS $$
DECLARE
    returned_keys text[] := '{}';
BEGIN
    FOR key IN SELECT expired.key FROM list_expired(read_shard, read) AS expired LOOP
        SELECT CASE program.status WHEN -1 THEN 1 ELSE program.status END, program.value
        INTO status, value
        FROM try_read(read_shard, jsonb_build_array('program', key, '[]'::jsonb), 0) AS program;
        CONTINUE WHEN coalesce(status, 0) NOT IN (1, read[3]::integer) OR key = ANY (returned_keys);
        RETURN NEXT;
        returned_keys := returned_keys || key;
        max_read_bytes := max_read_bytes - length(value);
        EXIT WHEN max_read_bytes <= 0 OR cardinality(returned_keys) >= read[2]::bigint;
    END LOOP;
EXCEPTION WHEN data_corrupted THEN  -- No scan can pass a page that fails PostgreSQL's checksum.
END $$;

-- `scheduler` has the fields of `SchedulerRow`, and `membership` is the JSON form of `Membership`.
CREATE PROCEDURE send_heartbeat(scheduler jsonb, OUT membership json) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_writable();
    PERFORM check_shards();
    INSERT INTO schedulers
    SELECT * FROM jsonb_populate_record(NULL::schedulers, scheduler || '{"heartbeat_count": 1}')
    ON CONFLICT (name) DO UPDATE SET
        incarnation = excluded.incarnation, address = excluded.address,
        is_draining = excluded.is_draining, heartbeat_count = schedulers.heartbeat_count + 1,
        gateway_count = excluded.gateway_count, host_count = excluded.host_count,
        round_trip_us = excluded.round_trip_us;
    membership := json_build_array(
        ARRAY(SELECT json_build_array(name, incarnation, address, is_draining, heartbeat_count,
                                      gateway_count, host_count, round_trip_us)
              FROM schedulers ORDER BY name),
        ARRAY(SELECT json_build_array(shard, epoch, owner_incarnation, commit_number)
              FROM shards ORDER BY shard),
        (SELECT map_version FROM layout),
        (SELECT restored_at_ms FROM layout));
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE FUNCTION store_slot_map(new_version bigint, new_body bytea, new_shard_count integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE layout SET map_version = new_version, slot_map = new_body
        WHERE map_version < new_version;
    IF FOUND THEN
        PERFORM create_shards(new_shard_count);
    END IF;
END $$;

CREATE PROCEDURE exchange_slot_map(
    new_version bigint, new_body bytea, new_shard_count integer, min_version bigint,
    OUT stored_body bytea
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_writable();
    PERFORM FROM layout FOR UPDATE;
    PERFORM check_writable();  -- A hold can have had the lock.
    IF (SELECT map_version FROM layout) >= min_version THEN
        PERFORM store_slot_map(new_version, new_body, new_shard_count);
    END IF;
    UPDATE layout SET map_version = map_version RETURNING slot_map INTO stored_body;
    IF stored_body = new_body AND new_body <> '' THEN
        PERFORM discard_logs(new_shard_count);
    END IF;
    COMMIT;
    PERFORM confirm_replication();
END $$;

CREATE PROCEDURE remove_scheduler(old_name text, old_incarnation bigint)
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_writable();
    DELETE FROM schedulers WHERE name = old_name AND incarnation = old_incarnation;
    UPDATE shards SET write_count = write_count + 1 WHERE shard = 0;
    COMMIT;
    PERFORM confirm_replication();
END $$;

-- `acquisition` is the JSON form of `Acquisition`, or null if the stored epoch is not `old_epoch`.
CREATE PROCEDURE raise_epoch(
    acquired_shard integer, old_epoch bigint, new_owner bigint, new_acquisition_id bigint,
    OUT acquisition json
) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_writable();
    UPDATE shards SET write_count = write_count + 1 WHERE shard = acquired_shard;
    UPDATE shards SET
            epoch = epoch + 1, owner_incarnation = new_owner, acquisition_id = new_acquisition_id
        WHERE shard = acquired_shard AND epoch = old_epoch
        RETURNING json_build_array(epoch, commit_number, log_start, replay_start) INTO acquisition;
    COMMIT;
    PERFORM confirm_replication();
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
        SELECT number, record, record_checksums FROM log
        WHERE shard = read_shard AND number >= first_number
        AND segment BETWEEN get_first_segment(read_shard) AND get_last_segment(read_shard)
        AND shard + 0 = read_shard
        AND read_epoch = (SELECT epoch FROM shards WHERE shard = read_shard) ORDER BY number
    LOOP
        EXIT WHEN page_bytes <= 0 OR stored.number <> first_number + cardinality(records);
        records := array_append(
            records, verify_value('log', stored.record, stored.record_checksums));
        page_bytes := page_bytes - count_value_bytes(stored.record);
    END LOOP;
    IF read_epoch <> (SELECT epoch FROM shards WHERE shard = read_shard) THEN
        RAISE object_not_in_prerequisite_state
            USING MESSAGE = format('epoch %s of shard %s has ended', read_epoch, read_shard);
    ELSIF cardinality(records) = 0 THEN
        PERFORM report_lost_commit(read_shard, first_number);
    END IF;
    COMMIT;
END $$;
