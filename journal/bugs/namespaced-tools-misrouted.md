# Namespaced tools were confused

**Found by:** a model, testing 0.3.0.

**Symptom:** `tool_choice` got 400 for a tool in a namespace. A function `crm__lookup` was silently
replaced by `lookup` of the namespace `crm`.

**Cause:** `tool_choice` has no namespace, and was compared with qualified names. Those names keyed
a dictionary without a check.

**Fix:** `tool_choice` selects the tool of that qualified name, or else the only one of that plain
name. An ambiguous choice, and equal qualified names from different namespaces, get 400.

**Cost:** Requests with such a collision are now rejected.

**Test:** `tests/gateway/test_vendor_forms.py::test_tool_choice_names_a_tool_without_its_namespace`
and the test after it.
