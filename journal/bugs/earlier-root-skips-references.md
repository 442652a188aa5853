# The repeat of a call of 0.3.0 ran again if its opening had an `item_reference`

**Found by** a model, testing upgrades to 0.4.0 before its release.

**Symptom.** A Responses call with an ID and several turns opened with an `item_reference`. After the upgrade, its repeat ran
again if the opening also had an image, a function call or reasoning, and got 422 if it had a tool search. Separately, a chat
call of 0.1.0 with `max_completion_tokens` and `logprobs` got 400.

**Cause.** Release 0.3.0 derived the root before it had read the opening's references, and so skipped them. The lookup computed
that root only while the gateway happened not to have read them. The translation of 0.1.0 dropped `max_completion_tokens`,
which chat requests did hash.

**Fix.** The gateway computes that root explicitly, with only the references of the last turn. The translation keeps the field.

**Cost.** In an upgraded fleet, a call with an ID and no session translates its opening once more.

**Test.** tests/gateway/test_earlier_roots.py.
