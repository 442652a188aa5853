# A multiplexed request with a long target took 2.4 GB

**Found by.** A model, testing 0.5.0.

**Symptom.** A program ID of 5 million characters stalled the gateway for seconds before its 400.

**Cause.** Only the frame limited a target, and percent-decoding needs about 80 bytes per byte.

**Fix.** Method, target and tenant have HTTP's limit of 64 KiB, and 1 MiB in a frame, beyond which the status is 431.

**Cost.** None: the SDK sends at most 1 MiB in a frame of several requests.

**Test.** tests/gateway/test_multiplex.py.
