-- Null until the first write of a scheduler that has a tag.
ALTER TABLE layout ADD fleet_tag text;

-- A random number of the last `raise_epoch`. A deposed primary can have the same epoch and owner.
ALTER TABLE shards ADD acquisition_id bigint NOT NULL DEFAULT 0;
