"""The strings that vLLM's tool call and reasoning parsers expect to be single tokens."""

_TAG_NAMES = """
    think tool_call tool_calls tool_sep arg_key arg_value response function_calls mm:think
    seed:think seed:tool_call minimax:tool_call longcat_tool_call dots_function_call ifm|think
    ifm|tool_calls ifm|tool_call ifm|arg_key ifm|arg_value
"""
_BAR_NAMES = """
    tool_call tool_calls_section_begin tool_calls_section_end tool_call_begin tool_call_end
    tool_call_argument_begin tool_call_start python_tag tools_prefix tools_suffix action_start
    action_end plugin open close sep start message eom eot message_model content_text
    content_thinking content_invoke_tool_json content_model_end_sampling end_message function_call
    START_THINKING END_THINKING START_RESPONSE END_RESPONSE START_ACTION END_ACTION CHATBOT_TOKEN
"""
_OTHER_MARKERS = """
    <|tool_call> <tool_call|> <|channel> <channel|> <|"|> [TOOL_CALLS] [THINK] [/THINK]
    ]<]minimax[>[
    <start_function_call> <end_function_call> <escape> <function_call> <|plamo:begin_ <|plamo:end_
    :plamo|> <|plamo:constrain|> <|plamo:msg|> <|plamo:tag|> ｜DSML｜ <｜tool▁calls▁begin｜>
    <｜tool▁calls▁end｜> <｜tool▁call▁begin｜> <｜tool▁call▁end｜> <｜tool▁sep｜>
    <｜tool_calls_begin｜> <｜tool_calls_end｜> <｜tool_call_begin｜> <｜tool_call_end｜>
    <｜tool_sep｜>
"""  # noqa: RUF001

MARKERS = (
    *(f"<{slash}{name}>" for name in _TAG_NAMES.split() for slash in ("", "/")),
    *(f"<|{name}|>" for name in _BAR_NAMES.split()),
    *_OTHER_MARKERS.split(),
)
