# Calls of earlier releases were rejected or ran again when resubmitted

**Found by:** a model, testing 0.3.0.

**Symptom:** After an upgrade, repeats of calls with `is_error`, thinking blocks, custom tools or
new instructions got 422, and those with a since rejected field 400. A call ran again if its opening
had a document's title or an image's `detail`, because the translated opening selects the shard.

**Cause:** A stored call has only hashes of its translation to chat completions, and the translation
has changed. The request was never stored, so no migration can recompute them.

**Fix:** After a 400 or 422, a request with a call ID is translated as each earlier release did, and
looked up without being admitted. Its `body_mac` is cut to that release's form, so it cannot match a
later release's call. An opening whose translation has changed is also looked up under its earlier
roots. Accepting any body for an old call was rejected: a reused ID would get another request's
answer.

**Cost:** An invalid request with a call ID can take three lookups before its error. Requests with
such an opening take up to two more lookups in other shards.

**Test:** `tests/store/test_upgraded_translations.py`, on stores that each release has written.
