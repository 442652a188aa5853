from types import SimpleNamespace

import pytest

from plas.protocol.engines import ContextOffered, EngineSpec, LoadContext, OfferContext
from plas.protocol.segments import build_namespace_segment, count_tokens, pack_segment
from plas.scheduler.pools.transfers import ContextTransfers
from plas.scheduler.state.entities import EngineHandle

HISTORY = pack_segment(1, 2000) + pack_segment(2, 50_000)
FIRST_PROMPT = HISTORY + pack_segment(3, 100)
SECOND_PROMPT = FIRST_PROMPT + pack_segment(4, 100) + pack_segment(5, 100)


class Fleet:
    def __init__(self):
        self.commands = []
        self.engines = [EngineHandle(EngineSpec(index, str(index), 10**6), 1) for index in range(3)]
        self.transfers = ContextTransfers(lambda _, command: self.commands.append(command))

    def dispatch(self, index, prompt, attempt_id=1):
        call = SimpleNamespace(prompt=prompt, prompt_tokens=count_tokens(prompt), parent_tokens=0)
        return self.transfers.request_context(call, self.engines[index], attempt_id)


@pytest.fixture
def fleet():
    return Fleet()


def test_offer_is_relayed_and_then_withdrawn_with_its_source(fleet):
    assert fleet.dispatch(0, FIRST_PROMPT) == 0
    assert fleet.dispatch(1, SECOND_PROMPT, 7) == 52_100
    fleet.transfers.relay_offer(ContextOffered(0, 7, 52_200))
    fleet.transfers.remove_engine(fleet.engines[0])
    expected = [OfferContext(0, 7, SECOND_PROMPT), LoadContext(1, 7, 52_200), LoadContext(1, 7, 0)]
    assert fleet.commands == expected


def test_next_program_finds_the_history_where_the_last_one_moved_it(fleet):
    fleet.dispatch(0, FIRST_PROMPT)
    fleet.dispatch(1, SECOND_PROMPT)
    assert fleet.dispatch(2, HISTORY + pack_segment(9, 100)) == 52_000
    assert fleet.commands[-1].engine == 1


def test_equal_text_of_another_tenant_is_not_requested(fleet):
    fleet.dispatch(0, build_namespace_segment("a") + FIRST_PROMPT)
    assert fleet.dispatch(1, build_namespace_segment("b") + SECOND_PROMPT) == 0
    assert fleet.commands == []
