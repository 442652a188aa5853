-- `fill_call_index` has run before this.
UPDATE programs SET state = '' WHERE status = 2 AND state <> '';
