# Each dispatch decoded and sent its whole chain

**Found by:** a model, testing 0.5.0.

**Symptom:** After one host crash, 128 programs of 300 calls with fan-outs of 64 caused takeovers
without end. After a handover, 64 follow-ups of a conversation of 80 MB took a host to 4.8 GB, and
another program's call waited for 28 s.

**Cause:** A host kept a prompt only under its attempt. A call whose parent it lacked got the whole
chain, which the shard walked, read and encoded once for each branch, all in one event.

**Fix:** [Prompts travel in pages](../prompt-pages.md), and a host keeps every prefix. A shard
settles, places and dispatches a burst of calls over several events.

**Cost:** A new host needs one more round trip for each 128 calls or 2 MiB of a chain. Each 768
attempts of a lost host beyond the first are retried 0.25 s later.

**Tests:** `test_prefix_of_a_fan_out_is_sent_and_held_once` and
`test_redispatch_of_fan_outs_decodes_each_chain_once` in `tests/scheduler/test_host_prompts.py`, and
`tests/scheduler/test_dispatch_budgets.py`.
