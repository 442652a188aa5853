-- `fill_call_index` has run before this.
UPDATE programs SET state = x'' WHERE status = 2 AND state <> x'';
