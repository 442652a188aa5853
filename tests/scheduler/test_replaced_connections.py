"""A copy of a request that an abandoned gateway delivers late has no effect."""

import pytest

from plas.protocol import calls
from plas.protocol.multiplex import ConnectionId
from tests.scheduler.shard_harness import Harness

ABANDONED, CURRENT = ConnectionId(7, 0), ConnectionId(7, 3)


@pytest.mark.parametrize(
    ("request_type", "fields"),
    [(calls.DeleteProgram, ()), (calls.FinishProgram, ()), (calls.CancelCall, ("c",))],
)
def test_rejected_request_does_not_act_on_a_later_program(request_type, fields):
    harness = Harness()
    [error] = harness.send(request_type, *fields, connection_id=CURRENT)
    assert error.code == "program_not_found"
    harness.submit("c")
    [error] = harness.send(request_type, *fields, connection_id=ABANDONED)
    assert error.code == "connection_replaced"
    [state] = harness.send(calls.GetProgram)
    assert (state.status, len(state.open_calls)) == ("active", 1)


def test_rejected_call_is_not_admitted_later():
    harness = Harness()
    [error] = harness.submit("child", parent="parent", connection_id=CURRENT)
    assert error.code == "unknown_dependency"
    harness.submit("parent", connection_id=ConnectionId(8, 0))
    [error] = harness.submit("child", parent="parent", connection_id=ABANDONED)
    assert error.code == "connection_replaced"
    [state] = harness.send(calls.GetProgram, connection_id=CURRENT)
    assert state.call_count == 1
