# The chart renamed numeric tenants, and accepted configurations that do not load

Found by models, testing 0.5.0.

**Symptom.** An unrelated `helm upgrade` renamed tenant 1234567 to `1.234567e+06`, whose results then got 404. Image tags
changed likewise. `--set auth.apiKeys.sk-live.abc=t` made `sk-live` a key. `--set tenants.a.weight=0.5` rendered a string, so
running pods ignored the file, and with it every later revocation.

**Cause.** The chart had no schema. Helm stores values as JSON, which makes every number a float, and the templates called
`toString` on whatever they got.

**Fix.** `values.schema.json` requires a string for every name, key and tag, and rejects unknown values. Printing a whole float
as an integer would not do: YAML has already turned `007` into 7 and `1.10` into 1.1, and a running fleet can have its data under
either spelling. A fractional weight is converted. `settings` is free TOML, so a `pre-upgrade` hook loads the new configuration
with the new image. The hook's command is tested outside Kubernetes only.

**Cost.** An upgrade runs one more Job. A release with a numeric tenant must quote it once.

**Not fixable in the chart.** With `--reuse-values`, Helm removes an entry that is `null` from the new values, and then merges
the former release's values as the defaults. The templates get exactly the input of an upgrade without that entry. An empty
tenant revokes a key under either option.

**Tests.** tests/operations/test_chart.py.
