"""Open bugs in which one client's unread response delays another's."""

from plas.gateway import large_results
from plas.gateway.http import connection
from plas.protocol import calls
from plas.runtime.config import GatewaySettings
from tests.gateway.test_large_results import BODY, PATH, TEXT, read_content, start_calls
from tests.known_issues.marks import check_promise, mark_open_bug


@mark_open_bug("a result above 2 MiB waits for its tenant's slow clients")
def test_result_that_fits_the_limit_passes_its_tenants_slow_client(start_scripted, monkeypatch):
    monkeypatch.setattr(large_results, "MAX_BLOCKED_S", 1000.0)
    monkeypatch.setattr(large_results, "MAX_FULL_S", 1000.0)
    monkeypatch.setattr(connection, "CONGESTED_TIMEOUT_S", 1000)
    scripted = start_scripted(gateway=GatewaySettings(unsent_bytes=len(TEXT) * 4 // 3))
    [(slow_request, _)], requests = start_calls(scripted, 1), []
    texts = ["y" * large_results.MAX_MEDIUM_BYTES, "y" * large_results.MIN_RENDERED_BYTES]
    for text in texts:
        requests.append(scripted.send("POST", PATH, BODY))
        scripted.owner.send_call(scripted.owner.receive(calls.Submit), text=text)
    assert read_content(requests[1]) == texts[1]
    waiting_count = len(scripted.gateway.owners.large_results.entries)
    assert [read_content(slow_request), read_content(requests[0])] == [TEXT, texts[0]]
    with check_promise():
        assert waiting_count == 0
