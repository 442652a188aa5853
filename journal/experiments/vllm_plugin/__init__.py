"""A vLLM scheduler that applies `plas.policy.batching` inside the server.

It needs the adapter and the policy of plas 0.2.0. journal/vllm-plugin.md says why it left the
product, and has the command of `compare.py`.
"""
