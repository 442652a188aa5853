# A tool search ended a chain of responses

**Found by** a model, reviewing the change that offers a client's tool search. 0.3.0 completes the chain.

**Symptom.** The follow-up of a response with a `tool_search_output` got 400, although every request listed the tool.

**Cause.** Any tool in an input item marked the response as one whose tools a follow-up would lose.

**Fix.** Only a tool that the request's `tools` lack does so.

**Cost.** None.

**Test.** tests/gateway/test_input_tools.py.
