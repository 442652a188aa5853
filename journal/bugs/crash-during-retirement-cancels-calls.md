# A crash during a retirement cancelled the model's calls under `plas up`

Found by a model, testing the changes for 0.6.0.

**Symptom.** After one crash of the gateway or of the retired model's host, or an 8 s pause of the scheduler, 56 to 64 of that
model's 64 admitted calls were cancelled.

**Cause.** The launcher took a missing or partial status for proof that no call was open, and never restarted a removed process.

**Fix.** It supervises a retired model's hosts until a complete status, outside a resize, shows no call of that model.

**Cost.** Those hosts keep running during a shard's outage or an interrupted resize.

**Tests.** tests/models/test_retired_hosts.py.
