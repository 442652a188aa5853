# A server's numbers and Kubernetes errors stopped an engine host

**Found by.** A model, testing 0.5.0.

**Symptom.** A host exited at a `max_model_len` of 1e30, at a first response with a fully cached prompt, at one failure of a
kubeconfig's plugin, and at a watch error without `reason`.

**Cause.** Discovered numbers had no range. The calibration divided by the work of a sample without any. Discovery took a plugin's
failure for a wrong configuration, and expected only some exceptions of its client.

**Fix.** A number beyond its range is unknown, and a load report with one is ignored. A sample without work leaves the speed as it is. After its first list, discovery
keeps the known servers through any failure.

**Cost.** None.

**Test.** tests/engine/test_server_numbers.py, tests/discovery/test_failed_watches.py.
