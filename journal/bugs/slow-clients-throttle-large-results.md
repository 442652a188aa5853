# Slow clients throttled every tenant's large results

Found by a model, testing the unreleased 0.6.0.

**Symptom.** While 12 clients of one tenant read results of 16 MB at 50 KB/s, 20 results of 320 KB of another tenant took 40 s instead of 0.7.
Of 30 clients that shared a link of 3 MB/s, 9 were closed while they were reading.

**Cause.** Above half of `gateway.unsent_bytes`, a gateway rendered one large result every 2 s. That was too slow for clients that read at
once, and too fast for a slow link, whose unread responses then reached the limit.

**Fix.** Each tenant has its own queues, for results up to and above 2 MiB, each with at most half of the held bytes. Above half of the limit, its next result is rendered once the
previous one has been read. The timeout of 2 s applies only up to three quarters of the limit, and 60 s beyond, as for any result that
would exceed the limit. The 20 results take 0.4 s, and none of the 30 clients is closed.

**Cost.** Once a tenant's own slow clients fill three quarters of the limit, each further one delays its other results of that size class by up to 60 s.
After minutes of that, other tenants' results that do not fit the rest can wait as long.
Without API keys or `X-Tenant-Id`, all clients are one tenant.

**Tests.** `tests/gateway/test_large_results.py`.
