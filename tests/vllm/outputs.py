"""What a model writes for each tool call parser and reasoning parser of vLLM."""
# ruff: noqa: RUF001

import json
from typing import NamedTuple

TOOL_CALLS = [("read", "path", "src/x.py"), ("run", "command", "ls -l é")]
"""The name, and the key and the value of the only argument."""
TOOLS = [
    {
        "type": "function",
        "function": {
            "name": name,
            "parameters": {"type": "object", "properties": {key: {"type": "string"}}},
        },
    }
    for name, key, _ in TOOL_CALLS
]


class ToolFormat(NamedTuple):
    """`call` has placeholders in capital letters."""

    call: str
    prefix: str = ""
    suffix: str = ""
    separator: str = ""

    def render_calls(self, tool_calls):
        texts = []
        for index, (name, key, value) in enumerate(tool_calls):
            text = self.call.replace("OBJECT", json.dumps({key: value}, ensure_ascii=False))
            text = text.replace("NAME", name).replace("KEY", key).replace("VALUE", value)
            texts.append(text.replace("INDEX", str(index)))
        return self.prefix + self.separator.join(texts) + self.suffix


def wrap_in_tag(name, text=""):
    return f"<{name}>{text}</{name}>"


def format_section(name, call, separator=""):
    return ToolFormat(call, f"<{name}>", f"</{name}>", separator)


def format_dsml(section, space=""):
    tag = f"｜DSML｜{space}"
    parameter = f'<{tag}parameter name="KEY" string="true">VALUE</{tag}parameter>'
    return format_section(tag + section, f'<{tag}invoke name="NAME">{parameter}</{tag}invoke>')


def wrap_in_plamo(name, text):
    return f"<|plamo:begin_{name}:plamo|>{text}<|plamo:end_{name}:plamo|>"


JSON_CALL = '{"name": "NAME", "arguments": OBJECT}'
PYTHON_CALL = 'NAME(KEY="VALUE")'
KEY_VALUE = "<arg_key>KEY</arg_key><arg_value>VALUE</arg_value>"
FUNCTION_TAG = "<function=NAME><parameter=KEY>VALUE</parameter></function>"
INVOKE_TAG = '<invoke name="NAME"><parameter name="KEY">VALUE</parameter></invoke>'
DEEPSEEK_SECTION = ("<｜tool▁calls▁begin｜>", "<｜tool▁calls▁end｜>")

_TOOL_FORMATS = {
    "hermes qwen3_json granite4 ernie45": ToolFormat(f"<tool_call>\n{JSON_CALL}\n</tool_call>"),
    "longcat": ToolFormat(wrap_in_tag("longcat_tool_call", JSON_CALL)),
    "xlam": ToolFormat(JSON_CALL, "[", "]", ", "),
    "granite": ToolFormat(JSON_CALL, "<|tool_call|>[", "]", ", "),
    "granite-20b-fc": ToolFormat(f"<function_call> {JSON_CALL}", separator="\n"),
    "jamba hunyuan_a13b": ToolFormat(JSON_CALL, "<tool_calls>[", "]</tool_calls>", ", "),
    "llama3_json llama4_json": ToolFormat(JSON_CALL, separator="; "),
    "phi4_mini_json": ToolFormat(JSON_CALL, "functools[", "]", ", "),
    "internlm": ToolFormat(f"<|action_start|><|plugin|>{JSON_CALL}<|action_end|>"),
    "gigachat3": ToolFormat(f"<|function_call|>{JSON_CALL}"),
    "apertus": ToolFormat('{"NAME": OBJECT}', "<|tools_prefix|>[", "]<|tools_suffix|>", ", "),
    "mistral": ToolFormat(JSON_CALL, "[TOOL_CALLS][", "]", ", "),
    "pythonic llama4_pythonic": ToolFormat(PYTHON_CALL, "[", "]", ", "),
    "lfm2": ToolFormat(PYTHON_CALL, "<|tool_call_start|>[", "]<|tool_call_end|>", ", "),
    "olmo3": format_section("function_calls", PYTHON_CALL, "\n"),
    "qwen3_coder qwen3_xml mimo step3p5 step5": ToolFormat(wrap_in_tag("tool_call", FUNCTION_TAG)),
    "seed_oss": ToolFormat(wrap_in_tag("seed:tool_call", FUNCTION_TAG)),
    "glm45 glm47 ling3": ToolFormat(f"<tool_call>NAME{KEY_VALUE}</tool_call>"),
    "poolside_v1": ToolFormat(f"<tool_call>NAME\n{KEY_VALUE}</tool_call>"),
    "hy_v3": format_section("tool_calls", f"<tool_call>NAME<tool_sep>{KEY_VALUE}</tool_call>"),
    "hy_v4": format_section("tool_calls", f"<tool_call>NAME{KEY_VALUE}</tool_call>"),
    "k2_horizon": format_section(
        "ifm|tool_calls", wrap_in_tag("ifm|tool_call", "NAME" + KEY_VALUE.replace("arg", "ifm|arg"))
    ),
    "minimax_m2": format_section("minimax:tool_call", INVOKE_TAG),
    "minimax_m3": ToolFormat(
        *(
            text.replace("<", "]<]minimax[>[<")
            for text in (
                '<invoke name="NAME"><KEY>VALUE</KEY></invoke>',
                "<tool_call>",
                "</tool_call>",
            )
        )
    ),
    "dots": format_section("dots_function_call", INVOKE_TAG),
    "minicpm5": ToolFormat('<function name="NAME"><param name="KEY">VALUE</param></function>'),
    "muse muse_glimmer musespark1x": ToolFormat(
        "<|start|>assistant to=NAME<|message|><atem:function_calls>"
        '<atem:invoke name="NAME"><atem:parameter name="KEY">VALUE</atem:parameter></atem:invoke>'
        "</atem:function_calls><|eom|>"
    ),
    "deepseek_v3": ToolFormat(
        "<｜tool▁call▁begin｜>function<｜tool▁sep｜>NAME\n```json\nOBJECT\n```<｜tool▁call▁end｜>",
        *DEEPSEEK_SECTION,
        "\n",
    ),
    "deepseek_v31": ToolFormat(
        "<｜tool▁call▁begin｜>NAME<｜tool▁sep｜>OBJECT<｜tool▁call▁end｜>", *DEEPSEEK_SECTION
    ),
    "deepseek_v32": format_dsml("function_calls"),
    "deepseek_v4": format_dsml("tool_calls"),
    "deepseek_v41": format_dsml("calls", " "),
    "step3": ToolFormat(
        '<｜tool_call_begin｜>function<｜tool_sep｜><steptml:invoke name="NAME">'
        '<steptml:parameter name="KEY">VALUE</steptml:parameter></steptml:invoke>'
        "<｜tool_call_end｜>",
        "<｜tool_calls_begin｜>",
        "<｜tool_calls_end｜>",
    ),
    "kimi_k2": ToolFormat(
        "<|tool_call_begin|>functions.NAME:INDEX<|tool_call_argument_begin|>OBJECT<|tool_call_end|>",
        "<|tool_calls_section_begin|>",
        "<|tool_calls_section_end|>",
    ),
    "kimi_k3": ToolFormat(
        '<|open|>call tool="NAME" index="INDEX"<|sep|><|open|>argument key="KEY" type="string"'
        "<|sep|>VALUE<|close|>argument<|sep|><|close|>call<|sep|>",
        "<|open|>tools<|sep|>",
        "<|close|>tools<|sep|>",
    ),
    "gemma4": ToolFormat('<|tool_call>call:NAME{KEY:<|"|>VALUE<|"|>}<tool_call|>'),
    "functiongemma": ToolFormat(
        "<start_function_call>call:NAME{KEY:<escape>VALUE<escape>}<end_function_call>"
    ),
    "inkling": ToolFormat(
        '<|message_model|><|content_invoke_tool_json|>{"name":"NAME","args":OBJECT}<|end_message|>'
    ),
    "plamo3": ToolFormat(
        wrap_in_plamo(
            "tool_request",
            wrap_in_plamo("tool_name", "NAME")
            + wrap_in_plamo("tool_arguments", "<|plamo:constrain|>json<|plamo:msg|>OBJECT"),
        ),
        *wrap_in_plamo("tool_requests", " ").split(),
    ),
}
_REASONING_FORMATS = {
    "deepseek_r1 deepseek_v3 deepseek_v4 deepseek_v41 ernie45 glm45 glm47 granite_thinking_parser "
    "holo2 hy_v3 hy_v4 kimi_k2 ling3 mimo minicpmv minimax_m2 minimax_m2_append_think nemotron_v3 "
    "poolside_v1 qwen3 step3p5 step5": "<think>REASONING</think>",
    "step3": "REASONING</think>",
    "seed_oss": wrap_in_tag("seed:think", "REASONING"),
    "minimax_m3": wrap_in_tag("mm:think", "REASONING"),
    "k2_horizon": wrap_in_tag("ifm|think", "REASONING"),
    "mistral": "[THINK]REASONING[/THINK]",
    "gemma4": "<|channel>thought\nREASONING<channel|>",
    "granite": "Here is my thought process: REASONING Here is my response: ",
    "hunyuan_a13b": "<think>\nREASONING\n</think>\n<answer>\n",
    "kimi_k3": "<|open|>think<|sep|>REASONING<|close|>think<|sep|><|open|>response<|sep|>",
    "plamo3": wrap_in_plamo("think", "REASONING"),
    "muse muse_glimmer musespark1x": (
        " to=self<|message|>REASONING<|eom|><|start|>assistant to=user<|message|>"
    ),
    "inkling": (
        "<|message_model|><|content_thinking|>REASONING<|end_message|>"
        "<|message_model|><|content_text|>"
    ),
}

TOOL_FORMATS = {name: value for names, value in _TOOL_FORMATS.items() for name in names.split()}
REASONING_FORMATS = {
    name: value for names, value in _REASONING_FORMATS.items() for name in names.split()
}
# These need a model's own tokenizer, or a package that vLLM does not install.
UNSUPPORTED_TOOL_PARSERS = {"beam", "hf", "openai", "cohere_command3", "cohere_command4"}
UNSUPPORTED_REASONING_PARSERS = UNSUPPORTED_TOOL_PARSERS | {"openai_gptoss", "olmo3"}
