"""Open bugs of follow-ups that copy their conversation."""

from plas.scheduler.state import prompt_read
from plas.scheduler.state.commits import CommitQueue
from tests.fault_simulation.test_copied_conversations import send_turns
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
