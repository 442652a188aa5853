-- The routines that reveal a zeroed page, which passes PostgreSQL's checksum and reads as empty.
-- Every migration runs this file after procedures.sql.

-- PostgreSQL reuses a zeroed page, whose old index entries then lead to rows of other keys, and it
-- does not recheck an index condition. Lookups therefore also compare `get_row_id`, which no index
-- covers. The same holds for the conditions with `+ 0`.
CREATE FUNCTION get_row_id(shard integer, key bytea) RETURNS bytea IMMUTABLE
    RETURN int4send(shard) || key;
CREATE FUNCTION get_row_id(shard integer, key bigint) RETURNS bytea IMMUTABLE
    RETURN get_row_id(shard, int8send(key));
CREATE FUNCTION get_row_id(shard integer, key text) RETURNS bytea STABLE
    RETURN get_row_id(shard, convert_to(key, 'UTF8'));

-- `stored_keys` lists a program's archived prompts (kind a) and call index entries (kind e) under a
-- common prefix.
CREATE FUNCTION get_child_key(program_key text, suffix bytea) RETURNS bytea STABLE
    RETURN convert_to(program_key, 'UTF8') || '\x00'::bytea || suffix;
CREATE FUNCTION list_child_keys(row_shard integer, row_kind "char", program_key text)
RETURNS TABLE (tid tid, suffix bytea) STABLE LANGUAGE sql AS $$
    SELECT ctid, substr(key, length(prefix) + 1)
    FROM stored_keys, (SELECT get_child_key(program_key, '')) AS program (prefix)
    WHERE shard = row_shard AND kind = row_kind
    AND key > prefix AND key < convert_to(program_key, 'UTF8') || '\x01'::bytea
    AND get_row_id(shard, charsend(kind) || substr(key, 1, length(prefix)))
        = get_row_id(row_shard, charsend(row_kind) || prefix)
$$;

-- The lookups by key. PostgreSQL inlines them into their callers.
CREATE FUNCTION find_stored_key(row_shard integer, row_kind "char", row_key bytea)
RETURNS TABLE (tid tid) STABLE LANGUAGE sql AS $$
    SELECT ctid FROM stored_keys WHERE shard = row_shard AND kind = row_kind AND key = row_key
    AND get_row_id(shard, charsend(kind) || key)
        = get_row_id(row_shard, charsend(row_kind) || row_key) LIMIT 1
$$;
CREATE FUNCTION find_result(row_shard integer, result_id bigint)
RETURNS TABLE (body bytea, checksums bytea) STABLE LANGUAGE sql AS $$
    SELECT body, checksums FROM results
    WHERE shard_group = get_group(row_shard) AND shard = row_shard AND id = result_id
    AND get_row_id(shard, id) = get_row_id(row_shard, result_id) LIMIT 1
$$;
CREATE FUNCTION find_program(row_shard integer, row_key text)
RETURNS TABLE (key text, status smallint, state bytea, checksums bytea) STABLE LANGUAGE sql AS $$
    SELECT key, status, state, checksums FROM programs
    WHERE shard = row_shard AND key = row_key COLLATE "C"
    AND get_row_id(shard, key) = get_row_id(row_shard, row_key) LIMIT 1
$$;
-- `read` is the JSON form of a `ReadExpired`. Only a literal status selects its partial index.
CREATE FUNCTION list_expired(row_shard integer, read jsonb)
RETURNS SETOF programs STABLE LANGUAGE sql AS $$
    SELECT * FROM (
        (SELECT * FROM programs WHERE status = 1 AND read[3]::integer = 1
         AND shard = row_shard AND updated_at < read[1]::double precision ORDER BY updated_at)
        UNION ALL
        (SELECT * FROM programs WHERE status = 4 AND read[3]::integer = 4
         AND shard = row_shard AND updated_at < read[1]::double precision AND NOT EXISTS (
            SELECT FROM list_child_keys(row_shard, 'a', programs.key) OFFSET 0) ORDER BY updated_at)
    ) AS expired
    WHERE shard + 0 = row_shard AND status + 0 = read[3]::integer
    AND updated_at + 0 < read[1]::double precision
$$;
CREATE FUNCTION find_call(row_shard integer, row_key bytea)
RETURNS TABLE (call_key bytea, key text) STABLE LANGUAGE sql AS $$
    SELECT call_key, key FROM call_index WHERE shard = row_shard AND call_key = row_key
    AND get_row_id(shard, call_key) = get_row_id(row_shard, row_key) LIMIT 1
$$;
CREATE FUNCTION list_program_calls(row_shard integer, row_key text)
RETURNS TABLE (tid tid, call_key bytea) STABLE LANGUAGE sql AS $$
    SELECT ctid, call_key FROM call_index WHERE shard = row_shard AND key = row_key COLLATE "C"
    AND get_row_id(shard, key) = get_row_id(row_shard, row_key)
$$;
CREATE FUNCTION find_archived_prompt(row_shard integer, row_key text, row_index integer)
RETURNS TABLE (content bytea, checksums bytea) STABLE LANGUAGE sql AS $$
    SELECT content, content_checksums FROM archived_prompts
    WHERE shard = row_shard AND key = row_key COLLATE "C" AND call_index = row_index
    AND get_row_id(shard, key) = get_row_id(row_shard, row_key) AND call_index + 0 = row_index
    LIMIT 1
$$;
CREATE FUNCTION find_commit(row_shard integer, row_number bigint)
RETURNS TABLE (prompts bytea, checksums bytea) STABLE LANGUAGE sql AS $$
    SELECT prompts, prompt_checksums FROM log WHERE shard = row_shard AND number = row_number
    AND segment BETWEEN get_first_segment(row_shard) AND get_last_segment(row_shard)
    AND get_row_id(shard, number) = get_row_id(row_shard, row_number) LIMIT 1
$$;

CREATE FUNCTION delete_stored_keys(row_shard integer, row_kind "char", row_keys bytea[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM stored_keys WHERE ctid = ANY (ARRAY(
        SELECT (SELECT tid FROM find_stored_key(row_shard, row_kind, row_key))
        FROM unnest(row_keys) AS row_key));
END $$;

-- Deletes the program's entries in the call index that have one of `call_keys`, or if null, all.
CREATE FUNCTION delete_call_keys(row_shard integer, program_key text, call_keys bytea[])
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    DELETE FROM call_index WHERE ctid = ANY (ARRAY(
        SELECT tid FROM list_program_calls(row_shard, program_key)
        WHERE call_keys IS NULL OR call_key IN (SELECT unnest(call_keys))));
    WITH dropped AS (
        DELETE FROM stored_keys WHERE ctid = ANY (ARRAY(
            SELECT tid FROM list_child_keys(row_shard, 'e', program_key)
            WHERE call_keys IS NULL OR suffix IN (SELECT unnest(call_keys))))
        RETURNING substr(key, length(get_child_key(program_key, '')) + 1))
    SELECT ARRAY(TABLE dropped) INTO call_keys;
    IF call_keys <> '{}' THEN
        PERFORM delete_stored_keys(row_shard, 'c', call_keys);
    END IF;
END $$;

CREATE FUNCTION report_damaged_index(table_name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE index_corrupted USING TABLE = table_name, MESSAGE = format(
        'an index differs from its table; run REINDEX TABLE %s.%s', current_schema(), table_name);
END $$;

-- Moves the other programs' rows to which the index entries of `row_keys` lead, so that those keys
-- can be written again. The change of an indexed column leaves a row's old index entries behind.
CREATE FUNCTION detach_stale_entries(row_shard integer, row_keys text[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    row_key text;
    has_moved_row boolean := false;
BEGIN
    FOREACH row_key IN ARRAY row_keys LOOP
        UPDATE programs SET updated_at = updated_at + 0.001
        WHERE shard = row_shard AND key = row_key
        AND get_row_id(shard, key) <> get_row_id(row_shard, row_key);
        has_moved_row := has_moved_row OR FOUND;
    END LOOP;
    IF NOT has_moved_row THEN  -- Another shard has just changed the row.
        RAISE object_not_in_prerequisite_state USING MESSAGE = format(
            'an index differs from its table; if this persists, run REINDEX TABLE %s.programs',
            current_schema());
    END IF;
END $$;

-- A scan marks the index entry of a lost row as dead, and that mark reaches the standbys. A promoted
-- one therefore has the row, but needs a new index. A commit leaves that diagnosis to losses.py.
CREATE FUNCTION report_lost_row(table_name text, condition text, message text DEFAULT NULL)
RETURNS void LANGUAGE plpgsql SET enable_seqscan = on SET enable_indexscan = off AS $$
DECLARE
    partition_name text;
BEGIN
    IF current_setting('plas.skips_table_scans', true) IS DISTINCT FROM 'on' THEN
        EXECUTE format('SELECT tableoid::regclass FROM %I WHERE %s LIMIT 1', table_name, condition)
        INTO partition_name;
    END IF;
    IF partition_name IS NOT NULL THEN
        PERFORM report_damaged_index(partition_name);
    END IF;
    RAISE data_corrupted USING TABLE = table_name,
        MESSAGE = coalesce(message, format('table %s has lost a row: %s', table_name, condition));
END $$;

CREATE FUNCTION report_lost_commit(row_shard integer, row_number bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row(
        'log',
        format('shard = %s AND number = %s AND segment BETWEEN %s AND %s',
            row_shard, row_number, get_first_segment(row_shard), get_last_segment(row_shard)),
        format('the log of shard %s lacks commit %s', row_shard, row_number));
END $$;

-- Each check fails if a row is missing although another table proves that it exists. One statement
-- reads both tables, because another commit can add or drop the row in between.
CREATE FUNCTION check_result(row_shard integer, result_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row(
        'results_' || get_group(row_shard), format('shard = %s AND id = %s', row_shard, result_id))
    FROM find_stored_key(row_shard, 'r', int8send(result_id))
    WHERE NOT EXISTS (SELECT FROM find_result(row_shard, result_id));
END $$;

CREATE FUNCTION check_program(row_shard integer, row_key text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row('programs', format('shard = %s AND key = %L', row_shard, row_key))
    FROM find_stored_key(row_shard, 'p', convert_to(row_key, 'UTF8'))
    WHERE NOT EXISTS (SELECT FROM find_program(row_shard, row_key));
END $$;

CREATE FUNCTION check_call(row_shard integer, row_key bytea) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row('call_index', format('shard = %s AND call_key = %L', row_shard, row_key))
    FROM find_stored_key(row_shard, 'c', row_key)
    WHERE NOT EXISTS (SELECT FROM find_call(row_shard, row_key));
END $$;

CREATE FUNCTION check_program_calls(row_shard integer, row_key text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row('call_index', format('shard = %s AND call_key = %L', row_shard, suffix))
    FROM (
        SELECT suffix FROM list_child_keys(row_shard, 'e', row_key)
        EXCEPT SELECT call_key FROM list_program_calls(row_shard, row_key)) AS lost;
END $$;

CREATE FUNCTION check_archived_prompt(row_shard integer, row_key text, row_index integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row(
        'archived_prompts',
        format('shard = %s AND key = %L AND call_index = %s', row_shard, row_key, row_index))
    FROM find_stored_key(row_shard, 'a', get_child_key(row_key, int4send(row_index)))
    WHERE NOT EXISTS (SELECT FROM find_archived_prompt(row_shard, row_key, row_index));
END $$;

CREATE FUNCTION check_commit(row_shard integer, row_number bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_commit(row_shard, row_number) FROM shards JOIN archive_positions USING (shard)
    WHERE shard = row_shard
    AND row_number BETWEEN greatest(archive_positions.log_start, 1) AND shards.commit_number
    AND NOT EXISTS (SELECT FROM find_commit(row_shard, row_number));
END $$;

-- `shards` and `archive_positions` have the same keys. ORDER BY makes the scans use the indexes.
CREATE FUNCTION check_shards() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM report_lost_row(table_name, format('shard = %s', shard)) FROM (
        WITH listed AS (SELECT shard FROM shards ORDER BY shard),
            archived AS (SELECT shard FROM archive_positions ORDER BY shard)
        SELECT 'shards', shard FROM (TABLE archived EXCEPT TABLE listed) AS missing
        UNION ALL
        SELECT 'archive_positions', shard FROM (TABLE listed EXCEPT TABLE archived) AS missing
    ) AS lost (table_name, shard);
END $$;

-- An INSERT tries the table's last page first. If that is zeroed, replication empties it on the
-- standbys too. A page holds fewer than 256 results.
CREATE FUNCTION check_newest_results(row_shard integer) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM check_result(row_shard, ('x' || encode(key, 'hex'))::bit(64)::bigint) FROM (
        SELECT key FROM stored_keys WHERE shard = row_shard AND kind = 'r'
        ORDER BY key DESC LIMIT 256) AS newest;
END $$;

-- A value of over 2,000 bytes can be in a TOAST table, whose stale index entries lead to chunks of
-- other values. Each block of 32 KiB has a checksum of 8 bytes, so that a slice can be verified.
CREATE FUNCTION hash_blocks(value bytea) RETURNS bytea IMMUTABLE STRICT LANGUAGE plpgsql AS $$
DECLARE
    checksums bytea := '';
BEGIN
    FOR start IN 1 .. length(value) BY 32768 LOOP
        checksums := checksums || substr(sha256(substr(value, start, 32768)), 1, 8);
    END LOOP;
    RETURN checksums;
END $$;
CREATE FUNCTION compute_checksums(value bytea) RETURNS bytea IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN length(value) > 2000 THEN hash_blocks(value) END;
END $$;

-- Returns `byte_count` bytes of `value` from `byte_offset` on, by default all of it.
CREATE FUNCTION verify_value(
    table_name text, value bytea, checksums bytea,
    byte_offset integer DEFAULT 0, byte_count integer DEFAULT 1073741824
) RETURNS bytea STABLE LANGUAGE plpgsql AS $$
DECLARE
    first_block integer := byte_offset / 32768;
    block_count integer := (byte_offset % 32768 + byte_count) / 32768 + 1;
    blocks bytea := substr(value, first_block * 32768 + 1, block_count * 32768);
BEGIN
    IF checksums IS NOT NULL
        AND hash_blocks(blocks) <> substr(checksums, first_block * 8 + 1, block_count * 8)
    THEN
        RAISE data_corrupted USING TABLE = table_name,
            MESSAGE = format('a value in table %s does not match its checksum %s',
                table_name, encode(substr(checksums, 1, 8), 'hex'));
    END IF;
    RETURN substr(blocks, byte_offset % 32768 + 1, byte_count);
END $$;

-- `age_s` is the age of the host's own report, or null unless another host has the same one.
CREATE PROCEDURE record_loss(loss_message text, reporter_index integer, OUT age_s double precision)
LANGUAGE plpgsql AS $$
BEGIN
    SET LOCAL synchronous_commit = local;
    DELETE FROM loss_reports WHERE abs(date_part('epoch', now() - reported_at)) > 3600;
    INSERT INTO loss_reports VALUES (loss_message, reporter_index) ON CONFLICT DO NOTHING;
    SELECT date_part('epoch', now() - min(reported_at) FILTER (WHERE host_index = reporter_index))
    INTO age_s FROM loss_reports WHERE message = loss_message HAVING count(*) > 1;
    COMMIT;
END $$;
