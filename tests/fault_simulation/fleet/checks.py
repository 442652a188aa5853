"""Checks the clients' histories and the engines' ledgers against the promises."""

import json
import math
from collections import defaultdict

from tests.fault_simulation.fleet.agents import build_program_path, submit_call
from tests.fault_simulation.fleet.history import CallHistory, Request


def read_ledgers(directory):
    """Return the output tokens of each attempt, by tenant and call ID, and then by program."""
    runs = defaultdict(lambda: defaultdict(dict))
    for path in directory.iterdir():
        for entry in map(json.loads, path.read_bytes().splitlines()):
            attempts = runs[entry["tenant"], entry["call_id"]][entry["program_id"]]
            attempts[entry["attempt"]] = entry["decode_tokens"]
    return runs


def check_single_runs(runs):
    for (_, call_id), programs in runs.items():
        assert len(programs) == 1, f"P1: call {call_id} ran in programs {list(programs)}"


def check_replies(history):
    """A call ID has one result in one program, and after a deletion it has only 410."""
    for call in history.calls:
        results = [reply for reply in call.replies if reply.text]
        outcomes = {(reply.program_id, reply.text[:40], len(reply.text)) for reply in results}
        assert len({(reply.program_id, reply.text) for reply in results}) <= 1, (
            f"P1: call {call.call_id} of {history.name} has the results {sorted(outcomes)}"
        )
        for reply in results:
            deleted_at = history.get_deleted_at(call)
            assert reply.sent_at <= deleted_at, (
                f"P1: program {reply.program_id} was deleted at {deleted_at:.3f} s, but call "
                f"{call.call_id} got a result at {reply.sent_at:.3f} s"
            )


def check_deletions(history, runs, retention_s):
    """Without a request, only a program that was unchanged for `retention_s` is deleted."""
    for checked_call in (call for call in history.calls if call.program_id):
        program_id, deleted_at = checked_call.program_id, history.get_deleted_at(checked_call)
        program = history.get_program(program_id)
        if deleted_at == math.inf or program.deletion_sent_at < deleted_at:
            continue
        assert retention_s, f"P1: program {program_id} was deleted without a request"
        calls, finished_at = [checked_call], 0.0
        if not history.can_reuse(program_id):
            calls = history.list_calls(program_id)
            finished_at = program.finish_sent_at if program.is_finished else 0.0
        changed_at = max(finished_at, *(call.first_sent_at for call in calls))
        assert deleted_at >= changed_at + retention_s, (
            f"retention: program {program_id} changed at {changed_at:.3f} s and was deleted by "
            f"{deleted_at:.3f} s, but retention_s is {retention_s}"
        )
        for call in (call for call in calls if call.cancelled_at == math.inf):
            output_tokens = sum(runs[history.tenant, call.call_id][program_id].values())
            assert output_tokens >= call.output_tokens, (
                f"retention: program {program_id} expired before its call {call.call_id} had ended"
            )


def list_deleted_texts(history, before):
    """Return the agent's texts if every program that has ever held them was deleted `before`."""
    is_deleted = all(
        call.program_id and history.get_deleted_at(call) < before for call in history.calls
    )
    is_deleted &= bool(history.calls) and not history.has_unknown_calls
    if not (is_deleted or history.tenant_deleted_at < before):
        return []
    return [history.marker, *(r.text[:60] for c in history.calls if (r := c.find_result()))]


def check_deleted_text(histories, backup):
    files = {path: path.read_bytes() for path in backup.directory.rglob("*") if path.is_file()}
    for history in histories:
        for text in list_deleted_texts(history, backup.started_at):
            for path, content in files.items():
                assert text.encode() not in content, (
                    f"backup: {path.relative_to(backup.directory)} of {backup.started_at:.3f} s "
                    f"holds the text {text!r} of the deleted agent {history.name}"
                )


async def check_restored_calls(client, history, backup, retention_s):
    """Read and resubmit each call whose result was acknowledged before `backup` began."""
    for call in history.calls:
        if (result := call.find_result(backup.started_at)) is None:
            continue
        program = history.get_program(result.program_id)
        expected_texts = [] if history.get_deleted_at(call) < backup.started_at else [result.text]
        can_have_expired = retention_s and call.first_sent_at + retention_s < backup.ended_at
        if can_have_expired or program.deletion_sent_at < backup.ended_at:
            expected_texts.append(None)
        path = f"{build_program_path(result.program_id)}/calls/{call.call_id}"
        for request in (Request("GET", path), call.request):
            probe = CallHistory(request, call.call_id, call.output_tokens, 0.0, is_admitted=True)
            await submit_call(client, history, probe)
            assert probe.replies[0].text in expected_texts, (
                f"backup: after a restore to {backup.started_at:.3f} s, {request.method} of call "
                f"{call.call_id} in program {result.program_id} got {str(probe.replies[0])[:200]}"
            )
