"""Lets a server's tokenizer count a prompt, without running the model."""

import asyncio
import contextlib
import re

import msgspec

from plas.engine.adapter.canary import CANARY_MESSAGE
from plas.engine.adapter.chunks import TokenCount
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.conversation import (
    TEMPLATE_TOKENS,
    Conversation,
    InvalidPromptError,
    assemble_conversation,
)
from plas.engine.adapter.count_limits import CountPacer, measure_text_bytes
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo
from plas.policy.eligibility import compute_context_tokens
from plas.protocol.calls import PromptPart
from plas.protocol.engines import UNKNOWN_CONTEXT_TOKENS, CountPrompt, Dispatch, PromptCounted
from plas.protocol.segments import BYTES_PER_TOKEN, MAX_BYTES_PER_TOKEN, find_context_overflow
from plas.protocol.settings import Limits

DEFAULT_LIMIT_TOKENS = Limits().context_tokens
TIMEOUT_S = 20.0
MIN_COUNT_LIMIT_BYTES = 256 * 1024
"""A shorter text is counted even if it is far beyond the context."""
TRUNCATION_OPTION = "truncate_prompt_tokens"
MISSING_ROUTE_STATUSES = (404, 405, 501)
MIN_TOKENS_ERROR_PATTERN = re.compile(r"less than or equal to max_tokens=([1-9]\d*)")


class _Tokens(msgspec.Struct):
    count: TokenCount | None = None
    tokens: list[int] = []


class _RenderedPrompt(msgspec.Struct):
    prompt: str


class _DecodedTokens(msgspec.Struct):
    text: str


def describe_output_overflow(max_tokens: int, context_tokens: int) -> str:
    return f"the prompt plus max_tokens of {max_tokens} tokens > {context_tokens} maximum"


def _copy_effort_to_template(body: bytes) -> bytes:
    """Set the template arguments that only vLLM's chat route derives from `reasoning_effort`."""
    fields = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    effort = msgspec.json.decode(fields.get("reasoning_effort", b"null"))
    arguments = msgspec.json.decode(fields.get("chat_template_kwargs", b"null")) or {}
    if effort is None or not isinstance(arguments, dict):
        return body
    arguments = {"enable_thinking": effort != "none", **arguments, "reasoning_effort": effort}
    return msgspec.json.encode({**fields, "chat_template_kwargs": arguments})


def _remove_generation_option(body: bytes) -> bytes:
    """SGLang's chat route ignores `add_generation_prompt`, whereas its `/tokenize` does not."""
    fields = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
    return msgspec.json.encode(fields) if fields.pop("add_generation_prompt", None) else body


async def tokenize_with_effort(client: ServerClient, model: str, effort: str) -> list[int] | None:
    """Return vLLM's prompt for a test message, or None after an error."""
    fields = {"model": model, "messages": [CANARY_MESSAGE], "reasoning_effort": effort}
    body = _copy_effort_to_template(msgspec.json.encode(fields))
    try:
        data = await client.fetch("/tokenize", body, TIMEOUT_S)
        return msgspec.json.decode(data, type=_Tokens).tokens or None
    except (ServerError, msgspec.DecodeError, UnicodeError):
        return None


class TokenCounter:
    def __init__(self, client: ServerClient, info: ServerInfo, limit_tokens: int) -> None:
        """`limit_tokens` is `Limits.context_tokens`."""
        self._client = client
        self._info = info
        self._limit_tokens = limit_tokens
        self._default_output_tokens: int | None = None
        self._max_verified_token_id = -1
        self._pacer = CountPacer()

    async def answer_command(self, command: CountPrompt, tenant_salt: str | None) -> PromptCounted:
        report = PromptCounted(command.engine, command.query_id, None)
        try:
            parts = [PromptPart(command.content, None)]
            conversation = assemble_conversation(parts, command.options)
            self._check_count_size(text_bytes := measure_text_bytes(conversation))
            if tenant_salt is not None:
                await self._wait_for_share(command.tenant, text_bytes)
            report.token_count = await self._count_tokens(conversation, tenant_salt)
        except InvalidPromptError as error:
            report.error, report.is_invalid = str(error), True
        except ServerError as error:
            report.error = f"the server did not count the tokens: {error}"
            report.is_invalid = error.is_invalid_request()
        return report

    def _check_count_size(self, text_bytes: int) -> None:
        context_tokens = self._info.context_tokens or self._limit_tokens
        if text_bytes > max(MAX_BYTES_PER_TOKEN * context_tokens, MIN_COUNT_LIMIT_BYTES):
            overflow = find_context_overflow(text_bytes // BYTES_PER_TOKEN, context_tokens)
            raise InvalidPromptError(f"{overflow}; its {text_bytes} bytes were not counted")

    async def _wait_for_share(self, tenant: str, text_bytes: int) -> None:
        """Every request of the server needs its tokenizer, and a count passes no admission."""
        now = asyncio.get_running_loop().time()
        if (delay_s := self._pacer.reserve_time(tenant, text_bytes, now)) is None:
            raise ServerError("the tenant's counts exceed their share of the tokenizer")
        await asyncio.sleep(delay_s)

    async def _check_token_ids(self, conversation: Conversation) -> None:
        """SGLang's scheduler exits at a prompt's token ID that is beyond the vocabulary."""
        prompt = conversation.text_prompt
        if self._info.kind != "sglang" or not isinstance(prompt, list):
            return
        if (token_id := max(prompt, default=-1)) <= self._max_verified_token_id:
            return
        body = {"model": self._info.model, "tokens": [token_id], "skip_special_tokens": False}
        try:
            data = await self._client.fetch("/detokenize", msgspec.json.encode(body), TIMEOUT_S)
            if msgspec.json.decode(data, type=_DecodedTokens).text:
                self._max_verified_token_id = max(self._max_verified_token_id, token_id)
                return
        except (ServerError, msgspec.DecodeError, UnicodeError) as error:
            if "out of vocabulary" in str(error):
                raise InvalidPromptError(f"invalid `prompt`: {error}") from error
        # Without an answer, a bias of 0 makes the server check the ID, and changes no output.
        biases = msgspec.json.decode(conversation.options.get("logit_bias", b"{}"))
        encoded_biases = msgspec.json.encode({str(token_id): 0} | biases)
        conversation.options["logit_bias"] = msgspec.Raw(encoded_biases)

    async def enforce_limit(
        self, dispatch: Dispatch, conversation: Conversation, tenant_salt: str | None
    ) -> str | None:
        """Fit the prompt and its output into the limit, or return an error.

        The server enforces its own context length. If the limit is below that, a prompt that can
        reach it together with its output is counted first, as is one that may be truncated. Without
        a count, the estimate decides only if the operator has lowered the limit. A count also holds
        for the prompts that extend this one, so only their new messages need the bound.

        Raises `InvalidPromptError`, also for a token ID that would stop the server.
        """
        await self._check_token_ids(conversation)
        sampling, server_tokens = dispatch.sampling, self._info.context_tokens
        limit_tokens = sampling.get_context_limit(self._limit_tokens)
        limit_tokens = min(limit_tokens, server_tokens or limit_tokens)
        is_server_limit = limit_tokens == server_tokens
        max_prompt_tokens = conversation.max_prompt_tokens or limit_tokens
        if (count := conversation.count).excess_tokens and conversation.max_prompt_tokens:
            is_valid = count.inputs == self._list_count_inputs(dispatch, conversation)
            max_prompt_tokens -= count.excess_tokens if is_valid else 0
        if max_prompt_tokens + sampling.max_tokens <= limit_tokens:
            return None
        if is_server_limit and not sampling.truncates_prompt:
            if not self._needs_longer_server(dispatch, max_prompt_tokens):
                return None
            return await self._find_output_overflow(dispatch, conversation, tenant_salt)
        token_count = await self._measure_prompt(dispatch, conversation, tenant_salt)
        if sampling.truncates_prompt and (token_count is None or token_count >= limit_tokens):
            if token_count is None or not server_tokens:
                kept_tokens = limit_tokens - 1 if server_tokens and not is_server_limit else -1
                conversation.options[TRUNCATION_OPTION] = msgspec.Raw(b"%d" % kept_tokens)
                return None
            token_count = limit_tokens - 1  # As in vLLM's own Responses API.
            conversation.options[TRUNCATION_OPTION] = msgspec.Raw(b"%d" % token_count)
        elif token_count is None or is_server_limit:
            return None
        output_tokens = max(1, limit_tokens - token_count)
        is_unlimited = sampling.has_default_max_tokens and sampling.max_tokens >= limit_tokens
        if is_unlimited and server_tokens and self._info.kind == "vllm":
            output_tokens = min(output_tokens, await self._fetch_default_output_tokens())
        conversation.max_output_tokens = output_tokens
        overflow = find_context_overflow(token_count, limit_tokens)
        # vLLM rejects a `max_tokens` beyond its context, and SGLang one beyond the remaining part.
        checked_tokens = {"vllm": sampling.max_tokens, "sglang": token_count + sampling.max_tokens}
        is_exact = conversation.has_exact_max_tokens
        if is_exact and server_tokens and checked_tokens.get(self._info.kind, 0) > server_tokens:
            return overflow or describe_output_overflow(sampling.max_tokens, server_tokens)
        return overflow

    def _needs_longer_server(self, dispatch: Dispatch, prompt_tokens: int) -> bool:
        sampling, longest_tokens = dispatch.sampling, dispatch.longest_context_tokens
        needed_tokens = compute_context_tokens(sampling, prompt_tokens, longest_tokens)
        return needed_tokens > (self._info.context_tokens or longest_tokens)

    async def _find_output_overflow(
        self, dispatch: Dispatch, conversation: Conversation, tenant_salt: str | None
    ) -> str | None:
        """vLLM and llama.cpp end an output at their context, and report no overflow themselves."""
        token_count = await self._measure_prompt(dispatch, conversation, tenant_salt)
        if not (token_count and self._needs_longer_server(dispatch, token_count)):
            return None
        context_tokens = self._info.context_tokens or 0
        overflow = find_context_overflow(token_count, context_tokens)
        return overflow or describe_output_overflow(dispatch.sampling.max_tokens, context_tokens)

    async def count_rejected_prompt(
        self, conversation: Conversation, tenant_salt: str | None
    ) -> int | None:
        """Return the size of a prompt that has overflowed, if the server is known to count it."""
        if self._info.kind != "generic":
            # This encoding can exceed the recursion limit although that of the request has not.
            with contextlib.suppress(ServerError, InvalidPromptError):
                return await self._count_tokens(conversation, tenant_salt)
        return None

    async def _fetch_default_output_tokens(self) -> int:
        """Return the output limit that a `max_tokens` would replace on vLLM.

        Only its rejection of a larger `min_tokens` shows the model's `max_new_tokens`.
        """
        if self._default_output_tokens is None:
            output_tokens = UNKNOWN_CONTEXT_TOKENS
            body = {"model": self._info.model, "messages": [CANARY_MESSAGE], "min_tokens": 1 << 30}
            try:
                await self._client.fetch(
                    "/v1/chat/completions", msgspec.json.encode(body), TIMEOUT_S
                )
            except ServerError as error:
                if match := MIN_TOKENS_ERROR_PATTERN.search(str(error)):
                    output_tokens = int(match[1])
                elif not error.is_invalid_request():
                    return output_tokens
            self._default_output_tokens = output_tokens
        return self._default_output_tokens

    async def _measure_prompt(
        self, dispatch: Dispatch, conversation: Conversation, tenant_salt: str | None
    ) -> int | None:
        limit_tokens = dispatch.sampling.get_context_limit(self._limit_tokens)
        is_lowered = limit_tokens < DEFAULT_LIMIT_TOKENS
        is_at_limit = dispatch.prompt_tokens >= limit_tokens - 1
        if not (is_lowered or is_at_limit or self._info.context_tokens):
            return None  # Nothing shows that the server's context exceeds the limit.
        try:
            token_count = await self._count_tokens(conversation, tenant_salt)
        except ServerError:  # The completion request meets the same error, and handles it.
            return dispatch.prompt_tokens if is_lowered and not is_at_limit else None
        # A later message can reveal a deferred tool, and takes fewer bytes than that.
        has_deferred_tools = b'"defer_loading"' in bytes(conversation.tools or b"")
        if token_count and conversation.max_prompt_tokens and not has_deferred_tools:
            count = conversation.count
            count.excess_tokens = conversation.max_prompt_tokens - token_count - TEMPLATE_TOKENS
            count.inputs = self._list_count_inputs(dispatch, conversation)
        if token_count is not None or not is_lowered:
            return token_count
        if not is_at_limit:
            return dispatch.prompt_tokens
        text_tokens = sum(map(len, conversation.messages)) // BYTES_PER_TOKEN
        return max(text_tokens, limit_tokens)  # The dispatch's estimate is clipped.

    def _list_count_inputs(
        self, dispatch: Dispatch, conversation: Conversation
    ) -> tuple[object, ...]:
        model = conversation.variant_model or self._info.model
        return self._info.kind, model, dispatch.sampling.options, conversation.tools

    async def _count_tokens(
        self, conversation: Conversation, tenant_salt: str | None
    ) -> int | None:
        """Return None if the server has no route for this. Raises `ServerError`."""
        if isinstance(prompt := conversation.text_prompt, list):
            return len(prompt)
        try:
            return await self._fetch_count(conversation, tenant_salt)
        except ServerError as error:
            # A proxy can reject an unknown route with any status, or close the connection.
            if self._info.kind == "generic" or error.status in MISSING_ROUTE_STATUSES:
                return None
            can_be_unsupported = self._info.kind != "vllm" and error.is_invalid_request()
            if can_be_unsupported and not await self._can_count_messages():
                return None
            raise

    async def _can_count_messages(self) -> bool:
        """Some versions of SGLang accept only text, and reject the format of every request."""
        try:
            return await self._fetch_count(Conversation([CANARY_MESSAGE]), None) is not None
        except ServerError as error:
            if error.is_invalid_request():
                return False
            raise

    async def _fetch_count(self, conversation: Conversation, tenant_salt: str | None) -> int | None:
        """Return None if the response has no count. Raises `ServerError`."""
        prompt = conversation.text_prompt
        request, client = Request(conversation, None, is_streamed=False), self._client
        body = encode_request(request, self._info, tenant_salt)
        try:
            if self._info.kind == "llama.cpp":  # Its `/tokenize` takes only text.
                if prompt is None:
                    data = await client.fetch("/apply-template", body, TIMEOUT_S)
                    prompt = msgspec.json.decode(data, type=_RenderedPrompt).prompt
                body = msgspec.json.encode({"content": prompt, "add_special": True})
            elif self._info.kind == "vllm":
                body = _copy_effort_to_template(body)
            elif self._info.kind == "sglang":
                body = _remove_generation_option(body)
            data = await client.fetch("/tokenize", body, TIMEOUT_S)
            result = msgspec.json.decode(data, type=_Tokens)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            return None
        return result.count or len(result.tokens) or None
