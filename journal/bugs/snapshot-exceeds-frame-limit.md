# A host with long streams could not attach to a new owner

**Found by** a model, testing 0.5.0.

**Symptom.** After a handover, a host with 96 streams of log probabilities served nothing until they ended.

**Cause.** Its snapshot repeated all of their output in one frame above 1 GiB. The `Stream` commands that follow a snapshot
would have repeated it again.

**Fix.** A snapshot has no stream output, and only the results and checkpoints that fit. The host handles `Stream` commands
for 8 MiB per stream interval, and none while its connection is congested. Streams without token data go first.

**Cost.** A stream continues one commit later. With 12 MB of log probabilities each, ten streams continue per second.

**Test.** `tests/engine/test_report_budgets.py`.
