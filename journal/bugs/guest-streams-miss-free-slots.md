# Streams on a guest missed the server's free slots

**Found by** a model, reviewing the code for 0.4.0.

**Symptom.** On a saturated server, programs of the guest's shard completed 1 to 5 streams, and equal programs of the
server's own shard 17 to 26.

**Cause.** The slot reserve admits a long stream only in the instant after another has ended. The server's own shard reacted
to that status at once, and the guest's shard only at its next tick.

**Fix.** A guest's status also resumes the suspended calls. All programs then completed 10 to 15 streams.

**Cost.** One [sort](guest-backlog-costs-cpu.md) of the suspended calls for each change of a guest's status.

**Test.** tests/scheduler/test_guest_engines.py.
