# A read or resubmission returned another model's call

**Found by** a model, running random requests through an alias move, a retirement and a rollback: 4 of 400 programs. The
model that fixed it found the resubmissions in the same way.

**Symptom.** A program had one call ID in two models, and both parts had used one name. A read under that name got 400, or
after a deletion the other call. A resubmission got the other call, or a misleading 422.

**Cause.** Model names were recorded per part, so nothing told which of the two calls was submitted under the name.

**Fix.** Each call records the hash of its name, a part records the further names of resubmissions, and a tombstone keeps both.
`match_call` grades a call by them. For a read or cancellation, the gateway asks each model for that grade, and sends the
request to the best one. Equal grades get 400. In a submission, a part that has the ID only under other names defers to the
other models, as it already did for a request without `model`. This replaces the call-specific rules of `ProgramSearch`.

**Check.** 14,492 random requests of 400 programs with 5 call IDs, on `plas up` with mock servers and 4 changes of the models:
102 answers contradicted an earlier submission of the same ID and name before the fix, and none after it.

**Cost.** In a fleet with named models, 10 bytes per summary and 8 per call of a tombstone, and a write for a resubmission under
a further name. One more round trip for a read that can reach several models. A read under a moved alias that neither of two
equal call IDs has used gets 400, as in 0.3.0. So does a read under another alias beside a tombstone of 0.3.0. After a
rollback, the read of a call that omitted `model` needs the former successor's cell.

**Limit.** Calls from before 0.4.0, and those of a part with 64 resubmissions under further names, match by their part's names.
A read without `model` skips a deleted call that has named its model. A read under a served model's name misses a call that
used the name while another model accepted any name; looking there would make the two models depend on each other.

**Tests.** `test_read_of_a_deleted_call_finds_no_other_models_call_after_a_rollback` and the two after it in
tests/models/test_moved_aliases.py, and tests/scheduler/test_model_names.py.
