"""A `--middleware` of vLLM with which one server, which takes 30 s to start, runs every parser.

`GET /parsers` lists the names. `PUT /parsers?tool=NAME&reasoning=NAME` selects them for the chat
completions and Messages routes; either can be omitted.
"""

from typing import Any

from starlette.requests import Request
from starlette.responses import JSONResponse
from vllm.parser import ParserManager
from vllm.reasoning import ReasoningParserManager
from vllm.tool_parsers import ToolParserManager
from vllm.v1.engine import async_llm, output_processor


class ParserSwitch:
    def __init__(self, app: Any) -> None:
        self._app = app
        # vLLM merges the tokens of a stream when its API server is late, which changes what some
        # parsers return. Its other collector keeps them apart, so answers do not depend on load.
        async_llm.RequestOutputCollector = output_processor.StreamingInputOutputCollector
        output_processor._is_chunk_boundary = lambda output: hasattr(output, "outputs")

    async def __call__(self, scope: Any, receive: Any, send: Any) -> None:
        if scope.get("path") != "/parsers":
            await self._app(scope, receive, send)
            return
        request = Request(scope)
        if request.method == "PUT":
            _select_parsers(request.app.state, **request.query_params)
        names = {
            "tool": ToolParserManager.list_registered(),
            "reasoning": ReasoningParserManager.list_registered(),
        }
        await JSONResponse(names)(scope, receive, send)


def _select_parsers(state: Any, tool: str | None = None, reasoning: str | None = None) -> None:
    parser_type = ParserManager.get_parser(
        tool, reasoning, enable_auto_tools=True, tokenizer=state.online_renderer.renderer.tokenizer
    )
    state.online_renderer.parser = parser_type
    for route in (state.openai_serving_chat, state.anthropic_serving_messages):
        route.parser_cls, route._include_reasoning_tokens_details = parser_type, bool(reasoning)
