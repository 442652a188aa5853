# A frame above the limit was resent for ever

**Found by:** a model, testing 0.3.0.

**Symptom:** After a restart, 1,920 dispatches of long prompts formed one frame of 1.38 GB. The host
closed the connection each time, and no call ran.

**Cause:** Neither a commit's commands nor a connection's batch of messages was split by size.

**Fix:** Commands are split into frames of 16 MiB of prompts, and a batch above 64 MiB is sent as
one frame per message. Only the last frame of an answer to a snapshot renews the lease.

**Cost:** A batch above 64 MiB is encoded twice.

**Test:** `tests/scheduler/test_large_prompts.py` and `tests/runtime/test_rpc_frames.py`.
