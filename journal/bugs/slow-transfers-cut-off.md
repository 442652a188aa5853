# Transfers that never stalled were cut off

**Found by:** a model, testing 0.3.0 (the upload), and another model (the downloads).

**Symptom:** A steady upload got 408 after 60 s. A slow reader lost the end of a completed response:
after 60 s, after 5 s with TLS and `Connection: close`, and 1 s after SIGTERM.

**Cause:** Each deadline was set once, and a drain waited only for calls. The transport's buffer
says little about progress: it shrinks only after megabytes, and TLS hides it.

**Fix:** Each piece of a body renews the upload's deadline. For output the connection reads
`TCP_INFO`: acknowledged bytes are progress, and no timer or drain closes a connection with unsent
output unless it stalls. A drain also waits up to 20 s for requests that are still arriving.

**Cost:** A drain can take its whole timeout for a slow reader. The headers of a request keep their
total deadline.

**Test:** `tests/http/test_transfers.py::test_upload_times_out_only_if_it_stalls`,
`test_download_that_makes_progress_does_not_time_out` and `test_drain_waits_for_a_slow_reader`.
