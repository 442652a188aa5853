"""The load generators' prompt text, answer checks and replay logic, without a cluster."""

import asyncio
import time
from pathlib import Path

import msgspec
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.bench.live.replay_worker import ReplayJob, ReplayWorker
from plas.bench.live.session import Answer, Session, WrongAnswerError
from plas.bench.live.target import Target
from plas.bench.prompt_text import CORPUS_BYTES, generate_text
from plas.bench.workload import PrefixPart, WorkloadCall, WorkloadProgram
from plas.client import ProgramRejectedError
from plas.client.models import Usage

FAN_OUT_CALLS = [
    WorkloadCall("root", (), None, 0.0, 10, 2),
    WorkloadCall("left", ("root",), "root", 0.0, 20, 2),
    WorkloadCall("right", ("root",), "root", 0.02, 30, 2),
    WorkloadCall("join", ("left", "right"), "root", 0.0, 40, 2),
]
PROMPT_TOKENS = {"root": 15, "left": 37, "right": 47, "join": 57}
PROGRAM = WorkloadProgram("p", "t", 0.0, (PrefixPart("system", 5),), FAN_OUT_CALLS)


class ScriptedSession(Session):
    """Answers correctly, then applies `changes[call_id]`. It is also its own driver."""

    def __init__(self, changes=None, rejection_count=0, hanging_call_id=None):
        super().__init__(PROGRAM, "p", None)
        self.changes = changes or {}
        self.rejection_count = rejection_count
        self.hanging_call_id = hanging_call_id
        self.events = []

    def open_session(self, program, program_id):
        return self

    async def send_call(self, call, messages):
        if self.rejection_count:
            self.rejection_count -= 1
            raise ProgramRejectedError(429, "program_rejected", "overloaded", 0.01)
        if call.call_id == self.hanging_call_id:
            await asyncio.Event().wait()
        self.events.append(call.call_id)
        usage = Usage(PROMPT_TOKENS[call.call_id], 0, 2)
        answer = Answer("completed", "abcdefgh", usage, None, len(self.events))
        return msgspec.structs.replace(answer, **self.changes.get(call.call_id, {}))

    async def finish(self):
        self.events.append("finish")


def replay_program(session, **options):
    job = ReplayJob(Path(), Target([]), 1.0, 0, 1, 0, "", None, None)
    worker = ReplayWorker(msgspec.structs.replace(job, **options), session, time.monotonic())
    asyncio.run(worker.run_programs(iter([PROGRAM])))
    return worker.take_update()


@settings(derandomize=True, deadline=None)
@given(st.text(st.characters(codec="utf-8")), st.integers(0, CORPUS_BYTES))
def test_text_is_deterministic_and_has_four_bytes_per_token(key, token_count):
    text = generate_text(key, token_count)
    assert len(text.encode()) == 4 * token_count
    assert text == generate_text(key, token_count)
    assert token_count < 4 or text[:16] != generate_text(key + "x", token_count)[:16]


def test_text_compresses_like_real_text():
    text = generate_text("key", 1600).encode()
    assert 2 < len(text) / len(zstandard.compress(text, 1)) < 3


def test_calls_run_after_their_dependencies_and_the_program_is_finished():
    session = ScriptedSession()
    update = replay_program(session)
    assert session.events == ["root", "left", "right", "join", "finish"]
    assert (update.errors, update.call_count, update.live_program_count) == ([], 4, 0)
    assert update.outcomes[0].finish_s is not None


@pytest.mark.parametrize(
    "change",
    [
        {"status": "failed"},
        {"text": "abcd"},
        {"usage": Usage(46, 0, 2)},
        {"usage": Usage(47, 48, 2)},
        {"usage": Usage(47, 0, 3)},
        {"sequence": 1},
        {"sequence": 2},
        {"sequence": 5},
    ],
)
def test_a_wrong_answer_fails_its_program(change):
    update = replay_program(ScriptedSession({"right": change}))
    assert len(update.errors) == 1
    assert "'right'" in update.errors[0]
    assert update.outcomes[0].finish_s is None


def test_a_wrong_answer_names_the_expected_values():
    session = ScriptedSession({"root": {"usage": Usage(14, 0, 2)}})
    with pytest.raises(WrongAnswerError, match=r"expected \('completed', 15, 2, 2\)"):
        asyncio.run(session.run_call(FAN_OUT_CALLS[0]))


@pytest.mark.parametrize(("retries_rejections", "rejection_count"), [(True, 3), (False, 1)])
def test_a_rejected_program_retries_or_leaves(retries_rejections, rejection_count):
    update = replay_program(
        ScriptedSession(rejection_count=3), retries_rejections=retries_rejections
    )
    [outcome] = update.outcomes
    assert (outcome.refusal_count, update.errors) == (rejection_count, [])
    assert (outcome.finish_s is not None) == retries_rejections


def test_a_program_that_outlasts_the_run_is_unfinished():
    update = replay_program(ScriptedSession(hanging_call_id="join"), stop_s=0.5)
    assert [outcome.finish_s for outcome in update.outcomes] == [None]


def test_real_model_may_count_tokens_differently_but_must_complete():
    for change, error_count in (({"usage": Usage(99, 0, 1)}, 0), ({"status": "failed"}, 1)):
        update = replay_program(ScriptedSession({"root": change}), checks_token_counts=False)
        assert len(update.errors) == error_count
