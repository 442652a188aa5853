"""The plugin's input validation and block index, which need no vLLM."""

import contextlib
import json
import math
from types import SimpleNamespace

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.engine.vllm.contexts import ContextIndex
from plas.engine.vllm.protocol import (
    FIELD_NAME,
    Release,
    RequestOptions,
    decode_options,
    encode_options,
)
from plas.policy import batching
from plas.protocol.cost_model import CostModel
from plas.protocol.priority import Priority

NUMBERS = st.floats() | st.integers() | st.sampled_from([None, 1, 10**400])


def test_options_with_an_infinite_target_survive_encoding():
    options = RequestOptions(7, Priority(), service_updates=[(1, 2)], releases=[Release("s", 1, 0)])
    assert decode_options(encode_options(options)) == options


@settings(derandomize=True, deadline=None, max_examples=500)
@given(
    st.fixed_dictionaries(
        {},
        optional={
            "priority": st.lists(NUMBERS, max_size=3),
            "attained_service_us": NUMBERS,
            "cost_model": st.dictionaries(st.sampled_from(CostModel.__struct_fields__), NUMBERS),
        },
    )
)
def test_accepted_options_give_a_usable_plan(fields):
    options = RequestOptions()
    with contextlib.suppress(ValueError):
        options = decode_options({FIELD_NAME: json.dumps(fields)})
    request = batching.create_request(
        None,
        options.priority,
        attained_service_us=options.attained_service_us,
        prompt_tokens=100,
        cost_model=options.cost_model,
        now=0.0,
    )
    step_limit_s = batching.compute_step_limit_s(request, 5, 1.0)
    assert not math.isnan(step_limit_s)
    assert batching.plan_prefill([request], step_limit_s, 0.01, 1.0)[1] >= 0


class FreeQueue(list):
    def prepend_n(self, blocks):
        self[:0] = blocks


def test_release_spares_shared_kept_used_and_reassigned_blocks():
    blocks = [SimpleNamespace(block_id=index, block_hash=index, ref_cnt=0) for index in range(8)]
    queue = FreeQueue(blocks)
    index = ContextIndex(SimpleNamespace(blocks=blocks, free_block_queue=queue))
    index.record_context(("a", 1), blocks[:7], 16)
    index.record_context(("b", 2), [*blocks[:2], blocks[7]], 16)
    blocks[3].ref_cnt, blocks[6].block_hash = 1, "reassigned"
    index.release_context(Release("b", 2, kept_tokens=48))
    index.release_context(Release("a", 1, kept_tokens=0))
    assert [block.block_id for block in queue] == [5, 4, 2, 0, 1, 3, 6, 7]
