"""A repeated list of tools is translated once."""

import weakref
from unittest.mock import Mock

from msgspec import Raw

from plas.gateway.compatible.tool_cache import MAX_TOOLS_BYTES, cache_translation
from tests.http.background import wait_until


def test_only_equal_small_lists_under_one_rule_share_a_translation():
    translate = Mock(side_effect=lambda tools, rule: (tools, rule))
    translate_tools = cache_translation(translate)
    large_tools = b"[%b]" % (b" " * MAX_TOOLS_BYTES)
    arguments = [(b"[1]", "a"), (b"[2]", "a"), (b"[1]", "b"), (large_tools, "a")]
    for tools, rule in arguments * 2:
        assert translate_tools(Raw(tools), rule) == (tools, rule)
    assert [call.args for call in translate.call_args_list] == [*arguments, arguments[-1]]


def test_idle_gateway_drops_its_translations(start_scripted, monkeypatch):
    class Translation:
        pass

    monkeypatch.setattr("plas.gateway.compatible.tool_cache.CLEAR_INTERVAL_S", 0.01)
    translate_tools = cache_translation(lambda _tools, _rule: Translation())
    reference = weakref.ref(translate_tools(Raw(b"[]"), "rule"))
    assert reference() is not None
    start_scripted()
    wait_until(lambda: reference() is None)
