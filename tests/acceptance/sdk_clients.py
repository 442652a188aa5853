"""Sends one turn through the OpenAI or Anthropic SDK, and keeps the history as an agent would."""

import json
from dataclasses import dataclass
from typing import Any

import anthropic
import openai

from tests.acceptance.digest_server import Json

SCHEMA = {"type": "object", "properties": {"head": {"type": "string"}}}


@dataclass
class Reply:
    headers: Any
    model: str
    text: str
    reasoning: str
    tool_calls: list[tuple[str, str, Json]]
    """The ID, name and arguments of each."""
    output_tokens: int
    items: list[Json]
    """What the client appends to its history."""
    response_id: str | None = None

    @property
    def program_id(self) -> str:
        return self.headers["X-Program-Id"]


@dataclass
class Turn:
    instructions: str
    tool_names: list[str]
    headers: dict[str, str]
    is_streaming: bool
    model: str = "any"


class ChatClient:
    def __init__(self) -> None:
        self.history: list[Json] = []

    def add_user_text(self, text: str) -> None:
        self.history.append({"role": "user", "content": text})

    def add_tool_results(self, results: dict[str, str]) -> None:
        for call_id, text in results.items():
            self.history.append({"role": "tool", "tool_call_id": call_id, "content": text})

    def add_reply(self, reply: Reply) -> None:
        self.history += reply.items

    async def send_turn(self, sdks: "Sdks", turn: Turn) -> Reply:
        functions = [{"name": name, "parameters": SCHEMA} for name in turn.tool_names]
        response = await sdks.openai.chat.completions.with_raw_response.create(
            model=turn.model,
            messages=[{"role": "system", "content": turn.instructions}, *self.history],
            tools=[{"type": "function", "function": f} for f in functions] or openai.omit,
            extra_headers=turn.headers,
            stream=turn.is_streaming,
            stream_options={"include_usage": True} if turn.is_streaming else openai.omit,
        )
        completion = response.parse()
        if turn.is_streaming:
            state = openai.lib.streaming.chat.ChatCompletionStreamState()
            async with completion:
                async for chunk in completion:
                    state.handle_chunk(chunk)
            completion = state.current_completion_snapshot
        message = completion.choices[0].message
        return Reply(
            response.headers,
            completion.model,
            message.content or "",
            getattr(message, "reasoning_content", None) or "",
            [
                (call.id, call.function.name, json.loads(call.function.arguments))
                for call in message.tool_calls or ()
            ],
            completion.usage.completion_tokens,
            [message.model_dump(exclude_none=True)],
        )


class MessagesClient(ChatClient):
    def add_tool_results(self, results: dict[str, str]) -> None:
        blocks = [
            {"type": "tool_result", "tool_use_id": call_id, "content": text}
            for call_id, text in results.items()
        ]
        self.history.append({"role": "user", "content": blocks})

    async def send_turn(self, sdks: "Sdks", turn: Turn) -> Reply:
        tools = [{"name": name, "input_schema": SCHEMA} for name in turn.tool_names]
        options: Json = {"model": turn.model, "max_tokens": 8000, "system": turn.instructions}
        options |= {"messages": self.history, "tools": tools or anthropic.omit}
        options["extra_headers"] = turn.headers
        if turn.is_streaming:
            async with sdks.anthropic.messages.stream(**options) as stream:
                response, message = stream.response, await stream.get_final_message()
        else:
            create = sdks.anthropic.messages.with_streaming_response.create
            async with create(**options) as response:
                message = await response.parse()
        blocks = message.content
        return Reply(
            response.headers,
            message.model,
            "".join(block.text for block in blocks if block.type == "text"),
            "".join(block.thinking for block in blocks if block.type == "thinking"),
            [(block.id, block.name, block.input) for block in blocks if block.type == "tool_use"],
            message.usage.output_tokens,
            [{"role": "assistant", "content": [b.model_dump(exclude_none=True) for b in blocks]}],
        )


class ResponsesClient(ChatClient):
    """Resends the whole history, with `store: false`."""

    def add_tool_results(self, results: dict[str, str]) -> None:
        for key, text in results.items():
            self.history.append({"type": "function_call_output", "call_id": key, "output": text})

    def build_options(self) -> Json:
        return {"store": False}

    async def send_turn(self, sdks: "Sdks", turn: Turn) -> Reply:
        raw_response = await sdks.openai.responses.with_raw_response.create(
            model=turn.model,
            instructions=turn.instructions,
            input=self.history,
            tools=[{"type": "function", "name": n, "parameters": SCHEMA} for n in turn.tool_names],
            extra_headers=turn.headers,
            stream=turn.is_streaming,
            **self.build_options(),
        )
        response = raw_response.parse()
        if turn.is_streaming:
            async with response:
                events = [event async for event in response]
            if events[-1].type != "response.completed":
                raise openai.OpenAIError(str(getattr(events[-1], "response", events[-1]).error))
            text = "".join(e.delta for e in events if e.type == "response.output_text.delta")
            response = events[-1].response
        items = response.output
        return Reply(
            raw_response.headers,
            response.model,
            text if turn.is_streaming else response.output_text,
            "".join(p.text for i in items if i.type == "reasoning" for p in i.content or i.summary),
            [
                (item.call_id, item.name, json.loads(item.arguments))
                for item in items
                if item.type == "function_call"
            ],
            response.usage.output_tokens,
            [item.model_dump(exclude_none=True) for item in items],
            response.id,
        )


class ChainedResponsesClient(ResponsesClient):
    """Sends only new items, with `previous_response_id`."""

    previous_response_id: str | None = None

    def add_reply(self, reply: Reply) -> None:
        self.history, self.previous_response_id = [], reply.response_id

    def build_options(self) -> Json:
        return {"previous_response_id": self.previous_response_id}


class Sdks:
    """Both SDKs for one gateway and key, with their default retries."""

    def __init__(self, url: str, api_key: str, timeout_s: float) -> None:
        self.openai = openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=api_key, timeout=timeout_s)
        self.anthropic = anthropic.AsyncAnthropic(base_url=url, api_key=api_key, timeout=timeout_s)


CLIENT_TYPES = (ChatClient, MessagesClient, ResponsesClient, ChainedResponsesClient)
