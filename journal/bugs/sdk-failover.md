# The SDK's failover and timeouts broke their documentation

Found by a model, testing 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| One URL with status 4xx or an untrusted certificate failed all pending calls, which still ran | Any rejected upgrade counted as the answer | Only a rejection by all URLs does, and only for requests that were never sent |
| A paused gateway behind a shared URL stalled clients for multiples of 5 s | One attempt per URL was open at a time | Up to 16 are, 0.1 s apart |
| `retry_timeout_s=2` took 60 s in an outage of the schedulers | The timeout began at the gateway's first 503, after 30 s | An answer is overdue after `wait_s`, and the gateway's wait counts towards the outage |
| A later outage of one long poll failed it at once | The deadline of the first 503 stayed | Service between two 503s starts a new outage |
| A second `asyncio.run` and a lone surrogate raised no `PlasError` | The channels belonged to the first loop, and nothing caught the encoder's error | The client follows the running loop. Text that cannot be encoded raises 400 |

**Cost.** A gateway that is silent for seconds gets up to 16 connection attempts from each client. With one URL down and
the key rejected by the others, the error comes only after `retry_timeout_s`.

**Tests.** tests/client/test_outages.py.
