-- The routines that decide whether a commit may be acknowledged.

-- Returns whether a replication client is never promoted, judged by its name alone.
CREATE FUNCTION is_read_replica(client_name text) RETURNS boolean STABLE
    RETURN lower(client_name) = ANY ('{pg_basebackup,pg_receivewal}' || regexp_split_to_array(
        lower(current_setting('plas.read_replicas', true)), ' *, *'));

-- Lists the attached clients that can be promoted. These columns are visible without privileges.
-- Only logical replication has a `datid`.
CREATE FUNCTION list_attached_standbys() RETURNS SETOF text LANGUAGE sql AS $$
    SELECT application_name
    FROM pg_stat_get_wal_senders() AS sender, pg_stat_get_activity(sender.pid)
    WHERE datid IS NULL AND NOT is_read_replica(application_name)
$$;

-- Returns the reason why the server could lose an acknowledged commit, or null.
CREATE FUNCTION find_durability_risk() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    is_asynchronous boolean := current_setting('synchronous_standby_names') = '';
    unsafe_setting text := CASE
        WHEN current_setting('fsync') <> 'on' THEN 'fsync'
        WHEN current_setting('full_page_writes') <> 'on' THEN 'full_page_writes'
        WHEN current_setting('synchronous_commit') NOT IN ('on', 'remote_apply')
            THEN 'synchronous_commit'
        WHEN is_asynchronous AND current_setting('plas.host_count')::integer > 1
            THEN 'synchronous_standby_names'
    END;
BEGIN
    IF unsafe_setting IS NOT NULL THEN
        RETURN format(
            '%s is %L, which can lose acknowledged commits',
            unsafe_setting, current_setting(unsafe_setting));
    END IF;
    IF NOT is_asynchronous THEN
        IF current_setting('plas.is_external', true) = 'off'
            OR pg_has_role('pg_read_all_stats', 'USAGE')
            OR current_setting('plas.host_count')::integer > 1
        THEN
            RETURN NULL;
        END IF;
        RETURN format(
            'role %1$I cannot see which commits the standbys have flushed; run GRANT pg_monitor '
            'TO %1$I, or list them in the URL', current_user);
    END IF;
    RETURN (
        SELECT format(
            'standby %L is attached, but synchronous_standby_names is empty, so a failover can '
            'lose acknowledged commits; set it, or list a standby that is never promoted in '
            'plas.read_replicas', name)
        FROM list_attached_standbys() AS name LIMIT 1);
END $$;

-- Returns how many replication clients `setting` requires, and their names in lower case.
CREATE FUNCTION parse_standby_names(setting text, OUT required_count integer, OUT names text[])
IMMUTABLE LANGUAGE plpgsql AS $$
DECLARE
    parts text[] := regexp_match(lower(setting), '^\s*(?:any|first)?\s*(\d+)\s*\((.*)\)\s*$');
BEGIN
    required_count := coalesce(parts[1]::integer, 1);
    names := ARRAY(
        SELECT coalesce(replace(groups[1], '""', '"'), groups[2]) FROM regexp_matches(
            coalesce(parts[2], lower(setting)), '"((?:[^"]|"")*)"|([^\s,"]+)', 'g') AS groups);
END $$;

-- Returns whether the clients that `synchronous_standby_names` requires have flushed `lsn`. An
-- archiver, a subscriber or a read replica counts only for its own name, and never for
-- `*` or for another name in the list, because a failover would lose what only it has flushed.
CREATE FUNCTION is_replicated(lsn pg_lsn) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    setting record := parse_standby_names(current_setting('synchronous_standby_names'));
    has_wildcard boolean := '*' = ANY (setting.names);
BEGIN
    PERFORM pg_stat_clear_snapshot();
    RETURN (
        WITH clients AS (
            SELECT lower(application_name) AS name, sync_state IN ('sync', 'quorum') AS is_selected,
                datid IS NULL AND replay_lsn IS NOT NULL AND NOT is_read_replica(application_name)
                    AS is_standby,
                flush_lsn >= lsn AND (has_wildcard OR lower(application_name) = ANY (setting.names))
                    AS has_flushed
            FROM pg_stat_get_wal_senders() AS sender,
                LATERAL (SELECT datid, application_name FROM pg_stat_get_activity(sender.pid)) AS a
            WHERE flush_lsn IS NOT NULL
        ), listed_standbys AS (
            SELECT unnest(setting.names) AS name EXCEPT SELECT name FROM clients WHERE NOT is_standby
            UNION SELECT name FROM clients WHERE is_standby AND name = ANY (setting.names)
        )
        SELECT count(*) FILTER (WHERE has_flushed AND is_selected) >= setting.required_count
            AND count(*) FILTER (WHERE has_flushed AND is_standby) >= greatest(
                least(setting.required_count, CASE WHEN NOT has_wildcard THEN
                    (SELECT count(*) FROM listed_standbys WHERE NOT is_read_replica(name)) END),
                (current_setting('plas.host_count')::integer > 1 OR bool_or(is_standby))::integer)
        FROM clients);
END $$;

-- Follows the COMMIT of every write that a client acts on. That COMMIT alone proves nothing on an
-- external server: it waits only once the checkpointer has applied `synchronous_standby_names`,
-- which a running checkpoint can delay, and any replication client can end the wait. A role
-- without pg_monitor sees no positions, so its client asks the URL's other hosts for theirs.
CREATE FUNCTION confirm_replication(lsn pg_lsn DEFAULT pg_current_wal_flush_lsn()) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    standby_names text := current_setting('synchronous_standby_names');
    host_count integer := current_setting('plas.host_count');
    standby_count integer;
BEGIN
    IF standby_names = '' OR current_setting('plas.is_external', true) = 'off' THEN
        RETURN;
    END IF;
    IF host_count = 1 OR pg_has_role('pg_read_all_stats', 'USAGE') THEN
        FOR attempt IN 1 .. 100 LOOP  -- The delays add up to 5 s.
            IF is_replicated(lsn) THEN
                RETURN;
            END IF;
            EXIT WHEN NOT is_replicated('0/0');  -- Too few standbys are attached.
            PERFORM pg_sleep(attempt * 0.001);
        END LOOP;
    ELSE
        standby_count := least((parse_standby_names(standby_names)).required_count, host_count - 1);
        PERFORM pg_stat_clear_snapshot();
        -- A host that does not follow this server can report a position of another timeline.
        IF (SELECT count(*) FROM list_attached_standbys()) >= standby_count THEN
            PERFORM set_config(
                'plas.awaited_flush', ARRAY[lsn - '0/0', standby_count]::text, false);
            RETURN;
        END IF;
    END IF;
    RAISE object_not_in_prerequisite_state USING MESSAGE = format(
        'the standbys that synchronous_standby_names = %L requires have not flushed the commit; '
        'a WAL archiver or a read replica cannot replace one', standby_names);
END $$;
