# Backups of single cells that did not fit together showed it only after the restore

**Found by** a model, reading 0.3.0.

**How it showed.** One cell was backed up before a resize moved programs into it, and their former cell afterwards.
Both commands exited with 0, but neither backup had those programs. The restored cell stopped.

**Cause.** Each backup is valid when it is taken, and no command saw both.

**Fix.** A backup records its cell and slot map in `cell.json`. `plas store --check-backups` verifies a set with the
rules that a restored cell applies, while the fleet can still be backed up again. `plas resize --config` asks for new
backups. A set that straddles only a change of shard counts [now restores](restore-with-other-shard-count.md).
Any other cannot, because the programs are in no backup.

**Cost.** The check needs all backups on one machine, and cannot read those of earlier releases.

**Test.** `tests/fault_simulation/test_backup_sets.py`.
