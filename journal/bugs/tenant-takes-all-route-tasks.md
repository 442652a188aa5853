# One tenant's token counts made every other tenant's get 503

**Found by** a model, reading 0.3.0. It was reproduced on a gateway with a scripted scheduler.

**Symptom.** While one tenant had 2,048 token counts in flight, a gateway answered all others with 503. Requests that
read an `item_reference` or wait for the pacing of large bodies share such a limit too.

**Cause.** The router limited the tasks of a route, whatever their tenants.

**Fix.** A tenant's own tasks count twice, as its pending requests do. The limit is doubled, so one tenant can have as
many as before.

**Cost.** Up to twice as many tasks per route.

**Test.** tests/gateway/test_task_shares.py.
