# Values in the configuration file ended processes

**Found by.** A model, testing 0.5.0.

**Symptom.** An integer beyond 64 bits crashed the scheduler at each start. A NUL in a model's name, or deep nesting, ended `plas up`.

**Cause.** Python's TOML parser accepts these, and MessagePack and command lines do not. `plas up` expected only two exceptions.

**Fix.** `load_settings` rejects such values, and `nan`, in any key. No exception of a change ends `plas up`.

**Cost.** None.

**Test.** tests/runtime/test_config_values.py.
