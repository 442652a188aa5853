# A failed cell failed the token counts of all programs

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** With one of two cells paused, about half of all `count_tokens` requests got 503.

**Cause.** The gateway sent a count to a random shard, and tried no other.

**Fix.** After an error, or 2 s without a reply, another cell of the model also gets the count, up
to four cells. The first reply wins.

**Cost.** A slow count can run on up to four servers. A count that first goes to a failed cell takes
2 s longer.

**Test.** tests/gateway/test_count_failover.py.
