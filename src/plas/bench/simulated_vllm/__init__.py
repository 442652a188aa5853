"""Real vLLM servers whose worker sleeps for the cost model, so that they need no GPU.

`server` runs in the environment of plas, and the other modules in that of vLLM.
"""
