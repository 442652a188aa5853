# A disk that was full just after a member's start blocked the next election

**Found by** a model, testing full disks and power loss before the release of 0.4.0.

**Symptom.** After a power loss, one member's disk was full while it waited for its peers. With the space back, nothing
committed until that member was restarted. Patroni's log repeated `definition of service "plas" not found`.

**Cause.** The failed write left an empty `pg_service.conf`, and the member writes that file only if it is absent.

**Fix.** A member writes each of its private files under a temporary name, and renames it.

**Cost.** None.

**Test.** `test_service_file_is_complete_after_the_disk_was_full` in `tests/store/test_member_scripts.py`.
