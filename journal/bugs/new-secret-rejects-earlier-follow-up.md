# After an upgrade and a change of the secret, the repeat of a follow-up was rejected

**Found by** a model, reviewing 0.4.0 before its release. **Partly open.**

**Symptom.** A follow-up of 0.2.0 or 0.3.0 had its parent's tools, and a search tool or an `item_reference`. Under a new
`secret`, its repeat got 400 or 422.

**Cause.** The gateway tried an earlier translation, or the hash without the parent's tools, but never both together.

**Fix.** It compares the parent's tools once for each translation.

**Cost.** A reused ID reads its parent's prompt up to four times before its rejection.

**Open.** In a finished program the parent's text is gone, and the repeat gets 422. Its segments keep an unkeyed hash
of the tools, but not which segment that is, so they cannot show whether a later call of the chain replaced the tools.
Accepting the repeat could thus give its result to a request with other tools.

**Tests.** `test_new_secret_combines_with_an_earlier_translation` and the expected failure after it, in
tests/gateway/test_resubmissions.py.
