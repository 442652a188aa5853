# Concurrent moves of one program starved each other

**Found by** the fault simulation, on the code for 0.6.0. The importer was that of 0.5.0.

**Symptom.** A resize never ended, and requests for programs of several pages got no answer.

**Cause.** A target rejected a page while it read the row for another page of that program, and a rejected move starts again at
offset 0. Among many movers, a first page always arrived before the next one.

**Fix.** The page with the highest offset waits for that read.

**Cost.** One more page in memory per program that is being imported.

**Tests.** tests/scheduler/test_import_backlog.py, and seed 1053 of tests/fault_simulation/test_pipelining.py.
