# The gateway of a re-added cell joined another cell

Found by a model, testing 0.5.0.

**Symptom.** A gateway that started before the resize that added its cell again failed `/health` with cell 0.

**Cause.** It took a map without its cell for the end of a shrink, and never returned.

**Fix.** A gateway belongs to its configured cell whenever the map has it.

**Cost.** None.

**Tests.** tests/fault_simulation/test_cell_isolation.py.
