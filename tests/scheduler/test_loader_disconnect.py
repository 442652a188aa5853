from unittest.mock import Mock

from plas.protocol.calls import GetProgram
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.loader import ProgramLoader
from plas.store.interface import ReadResult


def test_stale_read_is_not_repeated_after_its_only_peer_has_disconnected():
    commits, serve_request = Mock(), Mock()
    commits.reads.is_full.return_value = False
    commits.has_uncommitted_change.return_value = True
    loader = ProgramLoader(
        has_store=True,
        commits=commits,
        lookups=Mock(take_proof=lambda _: None),
        programs=Mock(live={}, find=lambda _: None),
        call_index=Mock(),
        aliases=Aliases(),
        waiters=Mock(remove_peer=lambda *_: []),
        admission_queue=Mock(),
        abandoned=Mock(),
        held_retries=Mock(),
        guard=None,
        undo_move=Mock(),
        serve_request=serve_request,
    )
    loader.handle_request(7, GetProgram(1, 0, "tenant", "program"), 0.0)
    loader.handle_disconnect(7, 0.0)
    commits.reads.add.call_args.args[0].on_result(ReadResult(), 0.0)
    assert (loader.loading, commits.reads.add.call_count, serve_request.called) == ({}, 1, False)
