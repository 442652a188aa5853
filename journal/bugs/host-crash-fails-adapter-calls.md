# A host's crash failed the calls for its adapter

**Found by** a model, testing 0.5.0.

**Symptom.** With two shards, admitted calls for an adapter failed 3 s after the crash of its only host, instead of waiting 5
minutes.

**Cause.** A name counted as unloaded unless the engine count fell at the same moment. The balancer's count fell at once, and the
shard dropped the name 1.5 s later.

**Fix.** A name that disappears within 10 s after the fleet has lost an engine, or the shard one with variants, is awaited.

**Cost.** An adapter that is unloaded within those 10 s is awaited too.

**Test.** `test_call_waits_for_the_server_whichever_notices_first` (tests/scheduler/test_departed_variants.py).
