# SIGHUP killed a node that was starting

**Found by.** A model, testing 0.3.0.

**Symptom.** A reload that arrived while a node imported its modules ended that node.

**Cause.** The handler was installed only after the imports and the parsing of the arguments.

**Fix.** The entry point blocks the signal before its first import, and `plas up` blocks it in its
children from the fork on. The signal is unblocked once the handler exists, and each node reads its
file again before it serves.

**Cost.** None. A node that is not a child of `plas up` is still exposed while the interpreter
itself starts.

**Test.** `test_sighup_during_the_imports_does_not_kill_a_node` in
tests/operations/test_reload_outcome.py.
