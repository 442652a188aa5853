# The model probe stayed with a replaced server

**Found by** a model, testing the code for 0.4.0.

**Symptom.** After a layer-4 switch of a server's address, another model's answers were committed while the old server
lived.

**Cause.** Probes of `/v1/models` reused one connection, whereas each completion opened a new one.

**Fix.** Every probe of the model opens a new connection.

**Cost.** One more handshake per result, and two per second and server.

**Tests.** tests/engine/test_model_probe.py.
