-- `fill_archive_shards` has run before this.
ALTER TABLE archived_prompts
    ALTER shard DROP DEFAULT,
    DROP CONSTRAINT archived_prompts_pkey,
    ADD PRIMARY KEY (shard, key, call_index);
