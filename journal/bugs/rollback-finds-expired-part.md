# After a rollback, an active program got 410 from its expired part

**Found by** a model, testing the code for 0.4.0.

**Symptom.** With `retention_s`, a program continued on a new model, and its part in the retired one expired. After a
rollback, each new call got 410. The tombstone also answered for an equal call ID that the new model had stored.

**Cause.** Each part counted its own idle time, although the program was never idle.

**Fix.** Every new call of an explicit program already asks the retired model first. That now restarts the part's
retention. A new program in place of the tombstone would repeat sequence numbers, and backups rely on tombstones to omit
deleted text. So a part that a client has deleted with `?model=` still gets 410 after a rollback.

Gateways [renew parts](active-program-loses-part.md) during long calls and calls under other names.

**Cost.** A small log entry per call in the retired cell, whose results remain for as long as the program is active.

**Test.** `test_active_programs_part_in_a_retired_model_is_retained` (tests/scheduler/test_retention.py), and
tests/scheduler/test_part_renewal.py.
