-- Null until the first write of a scheduler that has a tag.
ALTER TABLE layout ADD fleet_tag text;

-- A random number of the last `raise_epoch`. A deposed primary can have the same epoch and owner.
ALTER TABLE shards ADD acquisition_id bigint NOT NULL DEFAULT 0;

-- The last restore that a scheduler or an operator has accepted. See `get_restored_at_ms`.
ALTER TABLE layout ADD restored_at_ms bigint NOT NULL DEFAULT 0;
