# Tenants shared the cache of a URL with several replicas

**Found by** a model, testing the code for 0.4.0.

**Symptom.** Behind a load balancer with two replicas that ignore `cache_salt`, about one enrolment in four
trusted the salt. One tenant then saw the cached tokens of another.

**Cause.** The test accepted a single cache miss under another salt, which another replica also gives.

**Fix.** It requires misses under 16 other salts. Each miss fills the cache of one replica, so up to 16 replicas
cannot pass by chance, and more than 16 rarely do.

**Cost.** 15 more one-token requests at the enrolment of a generic server whose salt works.

**Test.** tests/engine/test_cache_salt.py.
