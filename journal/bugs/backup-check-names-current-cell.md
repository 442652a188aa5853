# `--check-backups` kept naming a cell whose backup was current

**Found by** a model, testing 0.5.0.

**Cause.** A backup from during a resize claims moves that a later backup has completed, so the later one looked incomplete too.
The check named the lowest of both cells.

**Fix.** A backup from during an earlier resize is named first. If a resize has removed its cell, the message says to omit it.

**Test.** `tests/fault_simulation/test_backup_check.py`.
