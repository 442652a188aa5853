# Simulated engines completed a real model's calls

**Found by.** A model, testing 0.3.0.

**Symptom.** Restarted with `[models]` but without `--server-url`, `plas up` simulated the listed
models. An admitted call was completed with random text, and its ID returned that text for good.

**Cause.** The check against an unintended change of the model compared only names.

**Fix.** The identity lists every model that a real server has served, starting from the servers
that 0.3.0 recorded, and `plas up` refuses to simulate any of them. The list outlasts a start whose
servers are down.

**Cost.** A directory that served a real model can be simulated only under another model name.

**Test.** `test_simulated_engines_never_take_the_model_of_a_real_server` in
tests/models/test_real_servers.py.
