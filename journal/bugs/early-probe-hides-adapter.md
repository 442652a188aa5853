# The base model answered for an adapter while short programs streamed

Found by a model, testing the changes for 0.6.0.

**Symptom.** Under a steady flow of first calls, an adapter was still unknown 5 s after its load. Calls under its name got the base model.

**Cause.** The probe during a first call's output counted as the server's latest listing, although nothing applied its list. It
thereby suppressed the periodic probe and that of each result.

**Fix.** A listing counts only once it is applied. A result applies the early probe's list, unless a later one has preceded it.

**Cost.** A periodic probe can again run beside an early one. A first call still needs no probe after its output.

**Tests.** `test_result_applies_the_variants_of_an_early_probe_unless_they_are_outdated` in tests/engine/test_model_probe.py.
