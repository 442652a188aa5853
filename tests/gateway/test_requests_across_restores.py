"""A request that waits while a restore removes its call or its model gets a retryable error."""

import pytest
from msgspec.structs import replace

from plas.gateway.http.exchange import HttpError
from plas.protocol import calls
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.slots import Assignment

BODY = {"messages": [{"role": "user", "content": "a"}]}
SUBMISSIONS = [("PUT", "/v1/programs/p/calls/c?wait_s=60"), ("POST", "/v1/chat/completions")]


def apply_models(scripted, *names):
    """Give the gateway a new slot map, in which each model has the cell of its index."""
    slot_maps = scripted.gateway.owners.slot_maps
    current, cells = slot_maps.current, range(len(names))
    version = current.version + 1
    boundaries = [index * current.count_model_slots() for index in range(len(names) + 1)]
    models = tuple(ModelEntry(name, accepts_any_name=False) for name in names)
    slot_map = replace(
        current,
        version=version,
        cells={cell: current.cells[cell] for cell in cells},
        assignment=Assignment(boundaries, [(cell, 0) for cell in cells]),
        model_table=ModelTable(version, models, model_indexes={cell: cell for cell in cells}),
    )
    scripted.loop.call(slot_maps.update, slot_map)


@pytest.mark.parametrize("code", ["program_not_found", "call_not_found"])
@pytest.mark.parametrize(("method", "target"), SUBMISSIONS)
def test_submission_whose_admitted_call_is_gone_is_retryable(scripted, method, target, code):
    request = scripted.send(method, target, BODY)
    scripted.owner.send_call(submit := scripted.owner.receive(calls.Submit), "running")
    scripted.owner.send_error(submit, code)
    assert request.read_error() == (503, "outcome_unknown")


@pytest.mark.parametrize(("method", "target"), SUBMISSIONS)
def test_submission_whose_model_is_gone_reaches_no_other_model(start_scripted, method, target):
    scripted = start_scripted(cell_count=2)
    apply_models(scripted, "old", "new")
    request = scripted.send(method, target, BODY | {"model": "new"})
    messages = iter(lambda: scripted.owners[1].receive(object), None)
    submit = next(message for message in messages if isinstance(message, calls.Submit))
    scripted.owners[1].send_call(submit, "running")
    apply_models(scripted, "old")
    status, body = request.read_json()
    assert status == 503 and "model" in body["error"]["message"]
    while scripted.owner.has_request():
        assert not isinstance(scripted.owner.receive(object), calls.Request)


def test_next_step_of_a_request_whose_model_is_gone_is_retryable(scripted):
    with pytest.raises(HttpError) as raised:
        scripted.gateway.owners.locate(calls.GetProgram(0, 0, "default", "p"), model_index=1)
    assert raised.value.status == 503
