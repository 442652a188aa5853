-- `fill_checksums` has covered the other tables.
UPDATE layout SET map_checksum = compute_checksum(map_version, slot_map) WHERE map_checksum IS NULL;

ALTER TABLE shards ADD checksum INTEGER;
UPDATE shards SET checksum = compute_checksum(
    shard, epoch, owner_incarnation, commit_number, log_start, replay_start, write_count);
