# A slot probe discarded the measured limit

**Found by** a model, testing the [priority of probes](slot-probes-measure-false-limit.md) before its release.

**Symptom.** Long streams filled a vLLM server with 8 slots, three more waited, and short calls used the reserved slot. For 50 to 56 s of 72 s,
`worst_case_bound_s` omitted the streams' outputs.

**Cause.** A probe took the slot of a short call that had ended. Its start made the measurement partial, although no more requests ran than before.
Requests that waited in the server then reduced the next round to one probe, which started too.

**Fix.** Only a higher count of running requests refutes a limit. After a round without one, the next has enough probes to exceed the measured slots.
A queue that began during a round no longer brings the next one forward, because the probes can have caused it.

**Cost.** Ten clients completed 678 short calls in the reserved slot, against 740 before and 730 with `--server-concurrency`. One client completed 226, against 207. Each figure is one run.

**Tests.** tests/engine/test_slot_probe.py.
