"""Open bugs of follow-ups that copy their conversation."""

from unittest.mock import Mock

from plas.gateway.compatible import token_counts
from plas.protocol.chat import measure_content
from plas.scheduler.state import prompt_read
from plas.scheduler.state.commits import CommitQueue
from tests.fault_simulation.test_copied_conversations import send_turns, start_copies
from tests.known_issues.marks import check_promise, mark_open_bug


@mark_open_bug("a copy is one message and one commit, whatever its size")
def test_copy_is_stored_in_pages(start_fleet, monkeypatch):
    monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", 25_000)
    sizes, add_prompt = [], CommitQueue.add_prompt

    def record_size(commits, program, record, content):
        sizes.append(record.text_bytes)
        add_prompt(commits, program, record, content)

    monkeypatch.setattr(CommitQueue, "add_prompt", record_size)
    responses = send_turns(start_fleet(), [{}, {}, {}, {"instructions": "new"}])
    assert responses[-1].status == 200
    with check_promise():
        assert max(sizes) <= prompt_read.MAX_PAGE_TEXT_BYTES


@mark_open_bug("the prompt of a token count is one message, whatever its size")
def test_counted_conversation_is_sent_in_pages(start_fleet, monkeypatch):
    monkeypatch.setattr(prompt_read, "MAX_PAGE_TEXT_BYTES", 25_000)
    fleet, fetch_count = start_fleet(), Mock(wraps=token_counts.fetch_token_count)
    monkeypatch.setattr(token_counts, "fetch_token_count", fetch_count)
    parent_id = send_turns(fleet, [{}] * 3)[-1].body["id"]
    [task] = start_copies(fleet, "/v1/responses/input_tokens", parent_id, 1)
    fleet.simulation.run_until(task.done, 120, "no reply")
    assert task.result().status == 200
    with check_promise():
        assert measure_content(fetch_count.call_args.args[1].content) <= 25_000
