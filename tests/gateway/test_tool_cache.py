"""A repeated list of tools is translated once."""

from unittest.mock import Mock

from msgspec import Raw

from plas.gateway.compatible.tool_cache import MAX_TOOLS_BYTES, cache_translation


def test_only_equal_small_lists_under_one_rule_share_a_translation():
    translate = Mock(side_effect=lambda tools, rule: (tools, rule))
    translate_tools = cache_translation(translate)
    large_tools = b"[%b]" % (b" " * MAX_TOOLS_BYTES)
    arguments = [(b"[1]", "a"), (b"[2]", "a"), (b"[1]", "b"), (large_tools, "a")]
    for tools, rule in arguments * 2:
        assert translate_tools(Raw(tools), rule) == (tools, rule)
    assert [call.args for call in translate.call_args_list] == [*arguments, arguments[-1]]
