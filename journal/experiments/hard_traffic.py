"""Prints synthetic conversations of a kind on which no constant of the policy was tuned.

Usage: python hard_traffic.py KIND > conversations.jsonl
       plas workload import conversations.jsonl --swing --load 0.4 -o swing.jsonl
"""

import argparse
import json
import math
import random
from dataclasses import dataclass

CONVERSATION_COUNT = 400
MAX_CONTEXT_TOKENS = 250_000
MAX_CONVERSATION_S = 14_400
TURN_GAP_RATIO = 4
"""A user waits for a turn's end, but arrivals are open loop, so this multiple of it passes."""


@dataclass(frozen=True)
class Kind:
    """A tuple is a lognormal distribution: median, sigma, least and largest value."""

    first_tokens: tuple = (8000, 0.8, 500, 40_000)
    new_tokens: tuple = (700, 1.2, 10, 12_000)
    output_tokens: tuple = (220, 1.0, 5, 4000)
    call_count: tuple = (5, 1.3, 1, 150)
    turn_count: tuple = (6, 0.9, 1, 40)
    tool_s: tuple = (1.5, 1.4, 0.05, 600)
    pause_s: tuple = (45, 1.4, 2, 1800)
    compaction_tokens: int = 100_000
    rewrite_share: float = 0.0
    """After this share of the turns, the client rewrites the history from a random message on."""
    fan_out_share: float = 0.0
    subagent_count: tuple = (85, 0.2, 60, 100)
    side_call_share: float = 0.0
    """These calls and all subagents use the model `small`."""


KINDS = {
    "histories": Kind(
        first_tokens=(110_000, 0.25, 90_000, 170_000),
        turn_count=(14, 0.7, 2, 60),
        pause_s=(150, 1.5, 2, 3600),
        compaction_tokens=215_000,
        rewrite_share=0.1,
    ),
    "outputs": Kind(output_tokens=(900, 1.5, 8, 32_000), call_count=(3, 1.3, 1, 60)),
    "subagents": Kind(fan_out_share=0.004),
    "models": Kind(
        first_tokens=(40_000, 0.6, 5000, 120_000),
        compaction_tokens=160_000,
        fan_out_share=0.03,
        subagent_count=(3, 0.7, 1, 12),
        side_call_share=0.3,
    ),
}


class Conversation:
    def __init__(self, name, kind, rng):
        self._name, self._kind, self._rng = name, kind, rng
        self._prefix = [{"id": f"tools-{rng.randrange(6)}", "tokens": 12_000}]
        self._calls, self._part_count = [], 0

    def generate_turns(self):
        kind, rng, arrival_s = self._kind, self._rng, 0.0
        self._append_part(self._sample_count(kind.first_tokens))
        for index in range(self._sample_count(kind.turn_count)):
            context_tokens, history_tokens = self._generate_calls()
            yield {
                "program_id": f"{self._name}-{index}",
                "tenant": self._name,
                "session": self._name,
                "arrival_s": round(arrival_s, 2),
                "prefix": list(self._prefix),
                "calls": self._calls,
            }
            calls_s = sum(call["delay_s"] + 0.009 * call["output_tokens"] for call in self._calls)
            arrival_s += TURN_GAP_RATIO * calls_s + self._sample(kind.pause_s)
            if arrival_s > MAX_CONVERSATION_S:
                return
            if history_tokens == 0 or context_tokens > kind.compaction_tokens:
                del self._prefix[1:]
                context_tokens = min(context_tokens, kind.compaction_tokens // 2)
            elif rng.random() < kind.rewrite_share:
                del self._prefix[rng.randrange(1, len(self._prefix)) :]
                context_tokens = int(0.9 * context_tokens)
            self._append_part(max(context_tokens - self._count_prefix_tokens(), 10))

    def _generate_calls(self):
        """Return the tokens of the last context, and of its start if no compaction dropped that."""
        kind, self._calls = self._kind, []
        context_tokens = history_tokens = self._count_prefix_tokens()
        parent, depends_on = None, []
        for _ in range(self._sample_count(kind.call_count)):
            fields = {"model": "large"} if kind.side_call_share else {}
            if context_tokens > kind.compaction_tokens:
                fields |= {"prefix": self._prefix[:1], "new_tokens": kind.compaction_tokens // 4}
                parent, context_tokens, history_tokens = None, 12_000, 0
            parent, context_tokens = self._add_call(depends_on, parent, context_tokens, fields)
            depends_on = [parent]
            if self._rng.random() < kind.fan_out_share:
                count = self._sample_count(kind.subagent_count)
                depends_on = [self._add_subagent(parent, (4, 0.7, 1, 15)) for _ in range(count)]
            elif self._rng.random() < kind.side_call_share:
                depends_on = [self._add_subagent(parent, (1, 0, 1, 1))]
        if depends_on != [parent]:
            _, context_tokens = self._add_call(depends_on, parent, context_tokens, fields)
        return context_tokens, history_tokens

    def _add_subagent(self, call_id, call_count):
        fields = {"model": "small"} if self._kind.side_call_share else {}
        start = {"prefix": [{"id": "subagent-tools", "tokens": 8000}], "new_tokens": 3000}
        call_id, context_tokens = self._add_call([call_id], None, 8000, fields | start)
        for _ in range(self._sample_count(call_count) - 1):
            call_id, context_tokens = self._add_call([call_id], call_id, context_tokens, fields)
        return call_id

    def _add_call(self, depends_on, parent, context_tokens, fields):
        kind, call_id = self._kind, f"c{len(self._calls)}"
        call = {
            "call_id": call_id,
            "depends_on": depends_on,
            "parent": parent,
            "delay_s": round(self._sample(kind.tool_s), 2) if depends_on else 0.0,
            "new_tokens": self._sample_count(kind.new_tokens),
            "output_tokens": self._sample_count(kind.output_tokens),
        } | fields
        if parent is not None:
            call.pop("prefix", None)
        context_tokens += call["new_tokens"] + call["output_tokens"]
        assert context_tokens < MAX_CONTEXT_TOKENS
        self._calls.append(call)
        return call_id, context_tokens

    def _append_part(self, token_count):
        self._part_count += 1
        self._prefix.append({"id": f"{self._name}/{self._part_count}", "tokens": token_count})

    def _count_prefix_tokens(self):
        return sum(part["tokens"] for part in self._prefix)

    def _sample(self, distribution):
        median, sigma, low, high = distribution
        return min(max(self._rng.lognormvariate(math.log(median), sigma), low), high)

    def _sample_count(self, distribution):
        return round(self._sample(distribution))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=KINDS)
    kind = parser.parse_args().kind
    rng = random.Random(kind)
    for index in range(CONVERSATION_COUNT):
        turns = Conversation(f"{kind}-{index}", KINDS[kind], rng).generate_turns()
        print(json.dumps(list(turns), separators=(",", ":")))


if __name__ == "__main__":
    main()
