# The chart's pods listened only on IPv4, and YAML changed numeric keys

**Found by** a model, testing 0.5.0.

**Cause.** Each listener was fixed to `0.0.0.0`. YAML turns an unquoted key `0123` into `83` before a template sees it.

**Fix.** Pods listen on `status.podIP`, which images of 0.5.0 accept too. A gateway also listens on loopback, for
`kubectl port-forward`. The chart refuses an API key that reads as a number or a boolean.

**Cost.** A quoted key of digits looks the same, and must now be given as its digest. No IPv6 cluster was available for a test.

**Not changed.** In a long outage of a cell's shards, its gateways leave the Service. Kubernetes has no fallback to pods that
are not ready, and a probe that ignored the shards would keep a gateway that is cut off in service for ever.

**Test.** `tests/operations/test_chart.py`.
