# A wait for `/results` did not renew a retired part

**Found by** a model, testing the renewal of retired parts.

**Symptom.** During a call that outlasted `retention_s`, the program's part in a retired model expired, so a rollback
gave 410.

**Cause.** Only a wait for a single call counted.

**Fix.** A waiting list of results counts too. Polls of about a second can still miss the scan.

**Cost.** None.

**Test.** tests/gateway/test_part_renewer.py.
