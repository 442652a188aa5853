# A retry between its program's export and import runs again

**Found by** a model, reviewing 0.4.0 before its release. 0.3.0 has it too. **Open.**

**Symptom.** During a resize, the repeats of 3 and 9 of 80 abandoned calls without an ID, each with a 2 MB image, ran a
second time.

**Cause.** The source drops the call's retry key at the export, and the target learns it only with the last page. A repeat
in between finds the call in neither shard.

**State.** No fix has been tried. The source could keep the key until it purges the program, as it does for aliases.

**Test.** `test_retry_finds_its_program_until_the_import` in tests/scheduler/test_undelivered_results.py, whose case after
the export is expected to fail.
