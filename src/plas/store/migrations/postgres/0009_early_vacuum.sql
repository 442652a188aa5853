-- A vacuum that comes while new pages are still dirty in memory causes no further write. A later
-- one logs each page whole, and writes it again.
DO $$
BEGIN
    FOR i IN 0 .. 7 LOOP
        EXECUTE format('ALTER TABLE results_%s SET (autovacuum_vacuum_insert_scale_factor = 0)', i);
    END LOOP;
END $$;
