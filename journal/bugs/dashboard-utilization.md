# Utilization exceeded 100%

**Found by** a model, testing 0.3.0 in a browser.

**Symptom.** The dashboard and `plas_utilization_ratio` read up to 138%.

**Cause.** The service of the last 15 s was divided by the capacity of the engines that serve now. After a takeover, the
first reports also include earlier work.

**Fix.** The divisor is the capacity that the shard had during the window. Work is known only when it is reported, so
the ratio is an estimate, and is limited to 1.

**Cost.** None.

**Test.** `test_utilization_refers_to_the_engines_of_its_window` (tests/scheduler/test_statistics.py).
