# A `helm upgrade` succeeded, but its revoked key stayed valid

Found by a model, testing the chart's schema and hook before 0.6.0.

**Symptom.** After `--set tenants.evaluation.service_class=batch` for a tenant without a key, running pods ignored every later
revocation. `--set auth.apiKeys.OLD=` kept a base64 key that ends in `=`, and added its unpadded form as a key of the tenant `=`.
`--set gateway.replicas=null`, or a blank value in a file, rendered 0 replicas, and likewise a drain timeout, port or shard count of 0.

**Cause.** The hook made the checks of a start, but a reload also rejects an added tenant without a key. `--set` splits at the first
`=`. Helm removes the default of a value that is `null`, and `int` converts a missing value to 0.

**Fix.** The hook mounts the running configuration too, and makes the reload's check. The chart rejects a tenant that starts with `=`.
The schema requires each value whose absence the templates would render wrongly.

**Cost.** None.

**Tests.** tests/operations/test_chart.py.
