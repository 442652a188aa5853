"""Prints an upper bound on the load that one model of a generated workload can sustain.

Usage: python model_limit.py WORKLOAD MODEL
Every step is assumed to decode all of the cache that idle contexts leave. An idle context is kept
for the best fixed time per second of its recompute, and no call is promoted or paused.
journal/model-benchmarks.md has the results.
"""

import json
import sys
from pathlib import Path

import numpy as np

from plas.protocol.cost_model import ENGINE_PRESETS, MAX_NUM_SEQS, PS_PER_S, CostModel

COST_MODEL = CostModel()
SYSTEM_PROMPT_TOKENS = 1500
SLOWDOWN = 2.0
"""A call in another model prolongs a pause by this multiple of its time alone."""


def compute_prefill_s(cached_tokens, new_tokens):
    return COST_MODEL.compute_prefill_ps(cached_tokens, new_tokens) / PS_PER_S


def iterate_calls(program, model):
    """Yield each call's service, token-steps, output, idle tokens, pause and recompute time."""
    contexts, ended_at = {}, {}
    for call in program["calls"]:
        parent, output_tokens = call["parent"], call["output_tokens"]
        prefix_tokens = sum(part["tokens"] for part in call.get("prefix", program["prefix"]))
        cached_tokens = contexts.get(parent, prefix_tokens)
        prompt_tokens = cached_tokens + call["new_tokens"]
        contexts[call["call_id"]] = prompt_tokens + output_tokens
        service_s = compute_prefill_s(cached_tokens, call["new_tokens"])
        service_s += COST_MODEL.compute_decode_ps(prompt_tokens, output_tokens - 1) / PS_PER_S
        started_at = max((ended_at[x] for x in call["depends_on"]), default=0) + call["delay_s"]
        alone_s = service_s + COST_MODEL.step_overhead_s * output_tokens
        ended_at[call["call_id"]] = started_at + SLOWDOWN * alone_s
        if call.get("model", model) == model:
            token_steps = (prompt_tokens + output_tokens / 2 - SYSTEM_PROMPT_TOKENS) * output_tokens
            idle_tokens = cached_tokens - SYSTEM_PROMPT_TOKENS if parent else 0
            pause_s = started_at - ended_at.get(parent, started_at)
            recompute_s = compute_prefill_s(SYSTEM_PROMPT_TOKENS, idle_tokens)
            yield service_s, token_steps, output_tokens, idle_tokens, pause_s, recompute_s


def main(path, model):
    programs = map(json.loads, Path(path).read_text().splitlines())
    rows = [row for program in programs for row in iterate_calls(program, model)]
    service_s, token_steps, output_tokens, idle_tokens, pause_s, recompute_s = np.array(rows).T
    total_s, loads, limit = service_s.sum(), np.arange(0.01, 1, 0.001), 0.0
    for token_seconds in np.geomspace(1e4, 1e9, 60):
        ttl_s = token_seconds * recompute_s / np.maximum(idle_tokens, 1)
        held_tokens = loads * (idle_tokens * np.minimum(pause_s, ttl_s)).sum() / total_s
        free_tokens = np.maximum(ENGINE_PRESETS["small-cache"] - held_tokens, 1)
        step_counts = np.maximum(
            token_steps.sum() / free_tokens, output_tokens.sum() / MAX_NUM_SEQS
        )
        busy_s = total_s + recompute_s[pause_s > ttl_s].sum()
        busy_s += COST_MODEL.step_overhead_s * step_counts
        limit = max(limit, loads[loads * busy_s <= total_s].max(initial=0))
    print(f"service {total_s:.0f} s, limit {limit:.3f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
