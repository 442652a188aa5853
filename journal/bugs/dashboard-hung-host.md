# The dashboard showed a hung host as healthy, and as having left

**Found by** a model, testing 0.3.0 in a browser.

**Symptom.** For 3 s after a host was paused, the header was green, and the events said that the host had left.

**Cause.** Its engines stop counting as serving after 1 s, but count as missing only after 4 s.

**Fix.** Shards report unresponsive engines. The header lists them, and such a host has not left.

**Cost.** None.

**Test.** tests/operations/test_dashboard_events.py.
