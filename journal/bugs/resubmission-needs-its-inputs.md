# A resubmission depended on a deleted item or on the secret

**Found by:** a model, testing 0.3.0.

**Symptom:** The repeat of a Responses call got 400 once the program of its `item_reference` was
deleted. The repeat of a follow-up with tools got 422 after the documented change of `secret`.

**Cause:** References were resolved before the call was looked up. A response ID holds a keyed
digest of its tools, so under a new secret the follow-up seemed to change them, which changed its
hash.

**Fix:** A reference to a deleted program makes the request a lookup, and hashes cover only the
bytes of a reference. After a 422, a follow-up is looked up with the other reading of its tools,
which matches only a call of another secret.

**Regressions, found by a second model:** A long follow-up with a reference hashed the placeholder of
its cut history, so it could get the answer to a request with another first item. It now hashes the
restored items. Under a new secret, an earlier translation of another body matched a later call. The
length and the suffix of `body_mac` are now compared whatever its key.

**Cost:** A follow-up's repeat under a new secret has another response ID. A follow-up of 0.3.0 still
needs its items. See also [the checksum](new-secret-hides-other-request.md) and
[openings](reference-in-opening.md).

**Test:** `tests/gateway/test_resubmissions.py`.
