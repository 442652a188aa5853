# A new request joined a call of a deleted program

**Found by:** a model, testing 0.3.0.

**Symptom:** A request equal to an abandoned, completed call got 410 after the program's deletion.

**Cause:** Deletion and export forgot only the program's open abandoned calls.

**Fix:** Both forget its final calls too.

**Cost:** One lookup per call of a deleted or exported program.

**Test:** `test_request_does_not_join_a_call_of_a_deleted_program` in
`tests/scheduler/test_undelivered_results.py`.
