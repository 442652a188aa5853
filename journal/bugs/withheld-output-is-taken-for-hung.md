# A request that the load reports showed running was taken for hung

**Found by** a model, reviewing the limits of 0.5.0.

**Symptom.** A stream whose parser withheld a tool call for 600 s, or an unstreamed request that exceeded four times its
prediction, was aborted and ran again.

**Cause.** The deadline without a token ignored the load reports.

**Fix.** It does not apply while the reports show all requests running. That ends once they have shown more steps than the request
has `max_tokens`, because another client's request can be counted for a hung one.

**What remains.** Without load reports, a silent request and a hung one send the same bytes.

**Test.** `test_silent_stream_stays_while_the_reports_show_steps_within_its_limit` (tests/engine/test_slot_evidence.py).
