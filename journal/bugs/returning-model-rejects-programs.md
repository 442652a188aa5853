# A reload that served a retired model again rejected new programs

**Found by** a model, testing reloads of 0.4.0 before its release.

**How it showed.** When a rollout was undone, 12 to 17 new programs got 429, "no engine can serve now".

**Cause.** The schedulers publish the model within milliseconds, but the engine host that the same reload starts needs
about a second. A shard without engines rejects new programs.

**Fix.** For 30 s after its model is served again, a shard admits programs without an engine, as it does for 1 s after
a takeover. Their calls wait in its queue.

**Cost.** If the engines never start, the programs of these 30 s wait instead of being rejected.

**Test.** `tests/scheduler/test_returning_model.py`.
