# `plas status` forgot a lost engine host

**Found by** a model, testing 0.3.0.

**How it showed.** 30 minutes after a host's crash, the command exited with 0, and `plas_missing_engines` fell to 0.

**Cause.** No file lists the hosts, so only a timeout removed one whose machine was gone.

**Fix.** The timeout applies only once the cell has as many engines as just before the loss, so a replacement under
another name needs no operator. The shard's log keeps that count for later owners. A reload removes any host that has
been lost for 30 minutes.

**Cost.** A host that gets no replacement stays missing until the schedulers get SIGHUP. So does one whose drain a
scheduler has missed.

**Test.** `test_lost_host_is_missing_until_a_replacement_or_reload` in `tests/fault_simulation/test_missing_nodes.py`.
