"""Long chains of calls and large prompts take bounded time and frame sizes."""

from unittest.mock import Mock

import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol import calls
from plas.protocol.engines import Dispatch
from plas.protocol.frames import CommandFrame
from plas.protocol.sampling import Sampling
from plas.protocol.segments import build_segment, pack_segment
from plas.scheduler.core import submission
from plas.scheduler.state import history, hosts
from tests.scheduler.shard_harness import GATEWAY_PEER, Harness


def complete_chain(harness, length, **fields):
    for index in range(length):
        harness.submit(f"c{index}", parent=f"c{index - 1}" if index else None, **fields)
        harness.host.complete_next()


def test_takeover_reads_a_chain_once_for_all_of_its_fan_out(harness, monkeypatch):
    complete_chain(harness, 100)
    for index in range(50):
        harness.submit(f"branch{index}", parent=f"c{50 + index * 7 % 50}")
    monkeypatch.setattr(history, "decode_summary", decode := Mock(wraps=history.decode_summary))
    harness.restart()
    assert len(harness.host.take_commands(Dispatch)) == 50
    assert decode.call_count < 500


@settings(derandomize=True, max_examples=40, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 20), st.booleans()), max_size=20))
def test_each_prompt_of_a_tree_has_exactly_its_ancestors(choices):
    harness, prompts = Harness(), []
    for index, (choice, includes_output) in enumerate([(0, True), *choices]):
        expected, fields = b"", {"prompt_key": bytes([index])}
        if prompts and includes_output:
            parent = choice % index
            fields["parent"] = f"c{parent}"
            expected = prompts[parent] + build_segment("assistant", b"output %d" % parent)
        elif prompts:
            fields["base_key"], expected = bytes([choice % index]), prompts[choice % index]
        harness.submit(f"c{index}", body_hash=index, **fields)
        prompts.append(harness.host.complete_next(text=f"output {index}").prompt)
        assert prompts[-1] == expected + pack_segment(index, 100)
    harness.database.close()


@pytest.mark.parametrize("encode", [bytes, zstandard.compress])
def test_conversation_beyond_the_byte_limit_is_rejected(harness, monkeypatch, encode):
    monkeypatch.setattr(submission, "MAX_CONVERSATION_BYTES", 2500)
    complete_chain(harness, 3, content=encode(b"x" * 1000))
    assert harness.submit("next", parent="c2")[0].code == "context_limit_exceeded"
    harness.restart()
    assert harness.submit("next", parent="c2")[0].code == "context_limit_exceeded"
    assert harness.submit("branch", parent="c1")[0].call.status == "waiting"


def test_commands_of_one_commit_are_split_into_frames_by_size(harness, monkeypatch):
    monkeypatch.setattr(hosts, "MAX_FRAME_PROMPT_BYTES", 3000)
    harness.submit("first")
    for index in range(6):
        request = calls.Submit(
            100 + index, 0, "t", "p", f"c{index}", 1, pack_segment(1, 1) * 100, b"", Sampling(1)
        )
        harness.shard.handle_request(GATEWAY_PEER, request, harness.now)
    [outcome] = harness.database.commit([harness.take_batch()])
    harness.shard.complete_batch(outcome.reads, harness.now)
    messages = harness.shard.take_ready(harness.now).messages
    frames = [message for _, message in messages if isinstance(message, CommandFrame)]
    assert [[command.call_id for command in frame.commands] for frame in frames] == [
        ["c0", "c1"],
        ["c2", "c3"],
        ["c4", "c5"],
    ]
