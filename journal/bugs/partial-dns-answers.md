# Incomplete DNS answers removed healthy servers

**Found by** a model, testing 0.5.0. The subsets were found by reading the code.

**Symptom.** A timeout in one search domain, or SERVFAIL for only the A query, removed all servers. A service that answers with a
random subset made its servers leave and join again and again.

**Cause.** glibc reports the result of the last search domain, or of the family that has answered. Each answer counted as complete.

**Fix.** Each lookup has one family, and each name of the search list must confirm that the addresses are gone. The canonical name
cannot, because it outlives a deleted CNAME. Once addresses have returned in three answers of one size, answers count as subsets.
Counting the addresses took one rollback for that. An address is then removed when random subsets
would have omitted it with a probability below one in a million, or after equal answers for 30 mean intervals, at most 10 minutes.
That ends the alternation of two resolvers' caches after a replacement. Keeping every missing
address for a while, or while it accepts connections, would have ended the drain of terminating pods.

**Cost.** Two lookups per poll for a name without addresses. Behind a subsetting service, servers flap until it is
recognized, and a removed one stays for about 14 different answers times the ratio of servers to the answer's size.

**Tests.** tests/discovery/test_dns.py.
