# A backup hung when its primary was lost

**Found by** a model, testing 0.3.0.

**Symptom.** After the primary lost power during a backup, the command waited for about two hours.

**Cause.** The backup's connections had only the kernel's default keepalives. A paused primary, whose kernel
answers keepalives, blocked it without end.

**Fix.** The connections use the timeouts of a rewind. The copy also ends once its source has not answered as
the primary for 30 s: `pg_dump` is killed, and the backup's own socket is shut down.

**Cost.** A network outage of 8 s now fails a backup.

**Test.** `test_backup_fails_if_its_primary_is_paused` in `tests/store/test_member_backup.py`.
