"""An optional vLLM scheduler that applies `plas.policy.batching` inside the server.

The adapter imports only `protocol`. The other modules run in vLLM's environment.
"""
