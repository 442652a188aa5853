# An attempt that was open at a backup cost nothing after the restore

Found by a model, testing the limits of 0.5.0, which listed it as one.

**Symptom.** A call ran to its end after a backup, and again after the restore. If its engine host had kept running, the program was
charged for one run: 104,050 µs, after 104,102 µs of the first. With a restarted host, the first attempt was charged its ceiling.

**Cause.** A host's snapshot omits an attempt that it never received, and also one whose end an owner has acknowledged. Only a rollback
lets an owner ask about the second kind, and it took both for the first.

**Fix.** An attempt records the store's recovery version. If that has changed, an attempt that its host omits is charged its ceiling.

**Cost.** Up to 9 bytes per logged attempt in a store that has been recovered. A dispatch that was really lost is charged too, if a recovery
followed it, or if 0.5.0 has logged it in a recovered store. Grants after the backup are [lost with it](../limits.md#stored-data).

**Tests.** tests/fault_simulation/test_restored_service.py.
