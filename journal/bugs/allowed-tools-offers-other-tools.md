# `allowed_tools` offered tools that were not allowed

**Found by** a model, testing 0.4.0 before its release.

**Symptom.** Allowing the function `search` also offered all tools of a namespace `search`, and every
namespace's own `search`. No release had this bug.

**Cause.** An entry matched qualified names, namespaces and member names alike, whatever its type.

**Fix.** Only an entry of type `namespace` allows a namespace. Other entries match member names only if no
tool has exactly that name.

**Cost.** None.

**Test.** `test_allowed_tool_does_not_allow_others_with_its_name` (tests/gateway/test_vendor_forms.py).
