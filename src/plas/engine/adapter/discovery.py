"""Asks a server what it is, and tests the options that it cannot report."""

import asyncio
import contextlib
import math
import secrets
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from plas.engine.adapter.canary import build_probe_conversation
from plas.engine.adapter.chunks import Completion
from plas.engine.adapter.client import ServerClient, ServerError
from plas.engine.adapter.requests import Request, encode_request
from plas.engine.adapter.server_info import ServerInfo, ServerKind, ServerSettings
from plas.engine.adapter.template_probe import probe_disabled_thinking_effort, probe_inline_system
from plas.engine.adapter.token_count import tokenize_with_effort
from plas.engine.adapter.variants import update_variants
from plas.protocol.capabilities import CHAT_CAPABILITY, TOOLS_CAPABILITY
from plas.runtime.ports import join_address

KINDS_BY_OWNER: dict[str | None, ServerKind] = {
    "vllm": "vllm",
    "sglang": "sglang",
    "llamacpp": "llama.cpp",
}
RUST_FRONTEND_OWNER = "vllm-frontend-rs"
"""This frontend of vLLM is a generic server unless `ServerSettings.kind` names vLLM."""
TOOL_PARSER_OPTIONS = {
    "vllm": "--enable-auto-tool-choice --tool-call-parser NAME",
    "llama.cpp": "--jinja",
}
MISSING_PARSER_TEXTS = ("--jinja", "tool parsing is disabled")
CACHE_REPORT_OPTIONS = {"vllm": "--enable-prompt-tokens-details", "sglang": "--enable-cache-report"}
SGLANG_DISABLED_EFFORTS = {"hunyuan": "no_think", "inkling": "none", "mistral": "none"}
"""By reasoning parser. With other parsers, SGLang disables thinking by a template argument."""
PROBE_TIMEOUT_S = 120.0
PROBE_WORD_COUNT = 160
"""The length of a prompt that tests the cache, which holds only whole blocks."""
OTHER_SALT_COUNT = 16
"""Each replica behind a URL misses a prompt once, even if it ignores `cache_salt`."""
PROBE_TOOLS = msgspec.Raw(
    b'[{"type":"function","function":{"name":"probe","description":"Test",'
    b'"parameters":{"type":"object","properties":{"text":{"type":"string"}}}}}]'
)

LLAMA_SETTINGS_PROBE = msgspec.json.encode({"prompt": "a", "grammar": 'root ::= "a"'})
"""Only the response to a request without `n_predict` shows its default. The grammar ends it."""

_Document = TypeVar("_Document")


class ModelMismatchError(ServerError):
    """The server does not serve the fleet's model."""


class ProbeRejectedError(ServerError):
    """The server rejects a plain request, as it does with a wrong chat template."""


class _ModelMetadata(msgspec.Struct):
    n_ctx: int | None = None


class Model(msgspec.Struct):
    id: str
    owned_by: str | None = None
    parent: object = None
    """The base model of a LoRA adapter."""
    max_model_len: int | None = None
    """The context length, as vLLM and SGLang state it."""
    meta: _ModelMetadata | None = None
    """Holds the context length of llama.cpp."""


class _ModelList(msgspec.Struct):
    data: list[Model]


class KvEventSource(msgspec.Struct):
    endpoint: str


class _SglangState(msgspec.Struct):
    effective_max_running_requests_per_dp: int = 0


class _SglangInfo(msgspec.Struct):
    max_total_num_tokens: int = 0
    max_req_input_len: int = 0
    internal_states: list[_SglangState] = []
    enable_priority_scheduling: bool = False
    schedule_low_priority_values_first: bool = False
    tool_call_parser: str | None = None
    reasoning_parser: str | None = None
    enable_lora: bool | None = None
    max_host_loras: int | None = None
    max_loaded_loras: int | None = None
    """The former name of `max_host_loras`."""


class _SglangModel(msgspec.Struct):
    has_image_understanding: bool


class _LlamaProperties(msgspec.Struct):
    total_slots: int


class _LlamaSettings(msgspec.Struct):
    n_predict: int


class _LlamaCompletion(msgspec.Struct):
    generation_settings: _LlamaSettings


async def fetch_model(client: ServerClient, *model_ids: str) -> Model:
    """Return the server's first model, of those in `model_ids` if any. Raises `ServerError`."""
    return select_model(await fetch_models(client), *model_ids)


async def fetch_models(client: ServerClient) -> list[Model]:
    """Raises `ServerError`."""
    try:
        # An open connection can stay with the old server after its address has been switched.
        body = await client.fetch("/v1/models", is_probe=True)
        models = msgspec.json.decode(body, type=_ModelList).data
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ServerError(f"/v1/models is not a list of models: {error}") from error
    if not models:
        raise ServerError("/v1/models lists no model")
    return models


def select_model(models: list[Model], *model_ids: str) -> Model:
    """Prefer a model that is no adapter. Raises `ModelMismatchError`."""
    for model in sorted(models, key=lambda model: model.parent is not None):
        if model.id in model_ids or not model_ids:
            return model
    raise ModelMismatchError(
        f"it serves {[model.id for model in models]}, and not one of {list(model_ids)}"
    )


async def discover_server(
    client: ServerClient, settings: ServerSettings, model: Model, isolates_tenants: bool
) -> ServerInfo:
    """Describe the server of `model`, with `settings` as overrides. Raises `ServerError`."""
    reported_kind = KINDS_BY_OWNER.get(model.owned_by, "generic")
    if model.owned_by == RUST_FRONTEND_OWNER and settings.kind == "vllm":
        reported_kind = "vllm"
    info = ServerInfo(
        kind=settings.kind or reported_kind,
        model=model.id,
        url=settings.url,
        context_tokens=model.max_model_len or (model.meta.n_ctx if model.meta else None),
    )
    if info.kind == "vllm":
        await _inspect_vllm(client, info)
    elif info.kind == "sglang":
        await _inspect_sglang(client, info)
    elif info.kind == "llama.cpp":
        await _inspect_llama_cpp(client, info)
    elif isolates_tenants:
        await probe_cache_salt(client, info)
    else:  # If a reload turns authentication on, the marker applies until a test has ended.
        info.accepts_cache_salt, info.needs_tenant_marker = False, True
        info.is_cache_salt_untested = True
    if info.kind == reported_kind != "generic":
        info.response_model = (await probe_chat_template(client, info)).model
        await _test_options(client, info)
    if info.kind == "vllm":  # Several API servers omit a gauge until a request has set it.
        metrics = await fetch_optional(client, "/metrics")
        info.cache_tokens = parse_vllm_cache_tokens(metrics)
        info.can_add_variants = not info.cache_tokens or b"vllm:lora_requests_info" in metrics
    update_variants(info, await fetch_models(client))
    info.cache_tokens = settings.cache_tokens or info.cache_tokens
    info.max_num_seqs = settings.concurrency or info.max_num_seqs
    if info.cache_tokens is None:
        info.warnings.append("does not report its cache size; set --server-cache-tokens")
    return info


async def send_probe(
    client: ServerClient,
    info: ServerInfo,
    text: str = "Hello",
    *,
    max_tokens: int = 1,
    rank: int = 0,
    tools: msgspec.Raw | None = None,
    salt: str | None = None,
    model: str = "",
) -> Completion | None:
    """Return the completion of `text`, or None if it is invalid. Raises `ServerError`."""
    request = Request(build_probe_conversation(info, text, model), max_tokens, rank=rank)
    request.conversation.tools = tools
    with contextlib.suppress(ProbeRejectedError):
        return await _complete_probe(client, info, request, salt)
    return None


async def send_plain_probe(client: ServerClient, info: ServerInfo, model: str = "") -> Completion:
    """`model` replaces `info.model`. Raises `ProbeRejectedError` or another `ServerError`."""
    request = Request(build_probe_conversation(info, model=model), 1)
    return await _complete_probe(client, info, request)


async def probe_chat_template(client: ServerClient, info: ServerInfo) -> Completion:
    """Like `send_plain_probe`, but record it in `info` if the server completes only text."""
    try:
        return await send_plain_probe(client, info)
    except ProbeRejectedError as rejection:
        trial = msgspec.structs.replace(info, missing_capabilities={CHAT_CAPABILITY: ""})
        try:
            completion = await send_plain_probe(client, trial)
        except ServerError:
            raise rejection from None
        warning = f"rejects chat requests ({rejection.__cause__}); start it with --chat-template"
        info.record_missing_capability(CHAT_CAPABILITY, warning)
        return completion


def can_reject_tools(error: ServerError) -> bool:
    """llama.cpp and vLLM's Rust frontend can report their missing parser with status 500."""
    is_rejection = error.is_invalid_request() and not error.is_context_overflow()
    return is_rejection or any(text in str(error) for text in MISSING_PARSER_TEXTS)


async def rejects_tools(client: ServerClient, info: ServerInfo, model: str = "") -> bool:
    """Return whether the server rejects a test request only for tools. Raises `ServerError`."""
    try:
        is_rejected = await send_probe(client, info, tools=PROBE_TOOLS, model=model) is None
    except ServerError as error:
        if not (is_rejected := can_reject_tools(error)):
            raise
    return is_rejected and await send_probe(client, info, model=model) is not None


async def probe_tools(client: ServerClient, info: ServerInfo) -> None:
    """Record it in `info` if the server's own model `rejects_tools`. Raises `ServerError`."""
    option = TOOL_PARSER_OPTIONS.get(info.kind, "a tool call parser")
    if await rejects_tools(client, info):
        warning = f"rejects requests with tools; start it with {option}"
        if not info.missing_capabilities:  # A concurrent probe can have recorded it.
            info.record_missing_capability(TOOLS_CAPABILITY, warning)
    info.are_tools_tested = True


async def send_probe_variants(client: ServerClient, info: ServerInfo, model: str = "") -> None:
    """Raises `ProbeRejectedError` if the server rejects every variant, or another `ServerError`.

    A generic server can reject `stream_options`, a small `max_tokens` or any `max_tokens`.
    """
    conversation = build_probe_conversation(info, model=model)
    for max_tokens, is_streamed in ((1, True), (16, False)):
        request = Request(conversation, max_tokens, is_streamed=is_streamed)
        with contextlib.suppress(ProbeRejectedError):
            await _complete_probe(client, info, request)
            return
    request = Request(conversation, None, is_streamed=False)
    await _complete_probe(client, info, request)


async def _complete_probe(
    client: ServerClient, info: ServerInfo, request: Request, salt: str | None = None
) -> Completion:
    completion, body = Completion(), encode_request(request, info, salt)
    is_text_completion = request.conversation.text_prompt is not None
    try:
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            await client.stream_completion(body, completion.add_chunk, None, is_text_completion)
    except TimeoutError as error:
        raise ServerError(f"no completion within {PROBE_TIMEOUT_S:g} s") from error
    except ServerError as error:
        if error.is_invalid_request():
            raise ProbeRejectedError(f"it rejects a plain test request: {error}") from error
        raise
    return completion


async def fetch_optional(client: ServerClient, path: str) -> bytes:
    """Return an empty body if the server, or a proxy in front of it, does not serve `path`."""
    try:
        return await client.fetch(path)
    except ServerError as error:
        if error.status is None:
            raise
        return b""


async def fetch_document(
    client: ServerClient, path: str, document_type: type[_Document]
) -> _Document | None:
    with contextlib.suppress(msgspec.DecodeError, UnicodeError):
        return msgspec.json.decode(await fetch_optional(client, path), type=document_type)
    return None


async def _inspect_vllm(client: ServerClient, info: ServerInfo) -> None:
    info.priority_sign = 1
    sources = await fetch_document(client, "/kv_event_sources", dict[str, KvEventSource])
    if sources and len(sources) > 1:  # `is_rank_selectable` has warned of these ranks.
        return
    for source in (sources or {}).values():
        info.kv_event_endpoint = resolve_event_endpoint(source.endpoint, client.pool.hostname)
    if info.kv_event_endpoint is None:
        info.warnings.append(
            "publishes no KV events over TCP, so its evictions are estimated; start it with "
            """--kv-events-config '{"enable_kv_cache_events": true, "endpoint": "tcp://*:0"}'"""
            " and with VLLM_HOST_IP set to its private address"
        )


def parse_vllm_cache_tokens(metrics: bytes) -> int | None:
    """Return the KV cache capacity in the text of vLLM's `/metrics`, if it is there."""
    lines = [line for line in metrics.splitlines() if line.startswith(b"vllm:cache_config_info")]
    cache_tokens = 0
    with contextlib.suppress(KeyError, ValueError):
        for family in text_string_to_metric_families(b"\n".join(lines).decode()):
            for sample in family.samples:
                labels = sample.labels
                if labels.get("kv_cache_size_tokens", "").isdigit():
                    cache_tokens += int(labels["kv_cache_size_tokens"])
                else:
                    cache_tokens += int(labels["num_gpu_blocks"]) * int(labels["block_size"])
    return cache_tokens or None


def resolve_event_endpoint(endpoint: str, hostname: str) -> str | None:
    """Return the TCP port of `endpoint` on `hostname`. No other host is ever contacted."""
    with contextlib.suppress(ValueError):
        parts = urlsplit(endpoint)
        if parts.scheme == "tcp" and parts.port:
            return f"tcp://{join_address(hostname, parts.port)}"
    return None


async def _inspect_sglang(client: ServerClient, info: ServerInfo) -> None:
    if model := await fetch_document(client, "/model_info", _SglangModel):
        info.rejects_images = not model.has_image_understanding
    document = await fetch_document(client, "/server_info", _SglangInfo)
    if document is None:
        return
    info.disabled_thinking_effort = SGLANG_DISABLED_EFFORTS.get(document.reasoning_parser or "")
    states = document.internal_states
    if 0 < document.max_total_num_tokens < (info.context_tokens or math.inf):
        # The server lists the model's context, but rejects a prompt that exceeds its KV cache.
        info.context_tokens = document.max_req_input_len or document.max_total_num_tokens
    info.cache_tokens = document.max_total_num_tokens * max(len(states), 1) or None
    info.max_num_seqs = sum(item.effective_max_running_requests_per_dp for item in states) or None
    if document.enable_priority_scheduling:
        info.priority_sign = 1 if document.schedule_low_priority_values_first else -1
    else:
        info.warnings.append("ignores priorities; start it with --enable-priority-scheduling")
    if document.tool_call_parser is None:
        warning = "returns tool calls as text; start it with --tool-call-parser NAME"
        info.record_missing_capability(TOOLS_CAPABILITY, warning)
    info.can_add_variants = bool(document.enable_lora)
    info.max_adapter_count = document.max_host_loras or document.max_loaded_loras or math.inf


async def _inspect_llama_cpp(client: ServerClient, info: ServerInfo) -> None:
    if properties := await fetch_document(client, "/props", _LlamaProperties):
        info.max_num_seqs, info.can_add_variants = properties.total_slots, False
        if info.context_tokens:
            info.cache_tokens = properties.total_slots * info.context_tokens
        with contextlib.suppress(ServerError, msgspec.DecodeError, UnicodeError):
            data = await client.fetch("/completion", LLAMA_SETTINGS_PROBE, PROBE_TIMEOUT_S)
            settings = msgspec.json.decode(data, type=_LlamaCompletion).generation_settings
            info.default_max_tokens = settings.n_predict if settings.n_predict > 0 else None


async def _test_options(client: ServerClient, info: ServerInfo) -> None:
    info.renders_inline_system = await probe_inline_system(
        lambda prompt: _complete_probe(client, info, Request(prompt, 1))
    )
    if info.kind == "llama.cpp":
        completion = await send_probe(client, info, _build_uncached_text(), max_tokens=4)
        if completion is not None and (timings := completion.timings) is not None:
            info.prefill_token_s = (timings.prompt_per_token_ms or 0) / 1000
            info.step_s = (timings.predicted_per_token_ms or 0) / 1000
        return
    text = _build_uncached_text()
    await send_probe(client, info, text)
    if not await _probe_cached_tokens(client, info, text):
        info.warnings.append(
            "reports no cached tokens, so programs are charged for whole prompts; start it with "
            f"prefix caching and {CACHE_REPORT_OPTIONS[info.kind]}"
        )
    if info.kind != "vllm":
        return
    info.disabled_thinking_effort = await probe_disabled_thinking_effort(
        lambda effort: tokenize_with_effort(client, info.model, effort)
    )
    if await send_probe(client, info, rank=1) is None:
        info.priority_sign = 0
        info.warnings.append("rejects priorities; start it with --scheduling-policy priority")
    if not info.missing_capabilities:
        with contextlib.suppress(ServerError):  # The first rejection of a call repeats the test.
            await probe_tools(client, info)


async def probe_cache_salt(client: ServerClient, info: ServerInfo) -> None:
    """Trust `cache_salt` only if a prompt is cached under the same salt and not under others."""
    text = _build_uncached_text()
    trial = msgspec.structs.replace(info, accepts_cache_salt=True, needs_tenant_marker=False)
    trial.accepts_cache_salt = await send_probe(client, trial, text, salt="a") is not None
    same_salt_tokens = await _probe_cached_tokens(client, trial, text, salt="a")
    is_shared = not same_salt_tokens
    for salt in map(str, range(OTHER_SALT_COUNT)):
        is_shared = is_shared or bool(await _probe_cached_tokens(client, trial, text, salt=salt))
    info.accepts_cache_salt, info.needs_tenant_marker = trial.accepts_cache_salt, is_shared
    info.is_cache_salt_untested = False
    if is_shared:
        info.warnings.append(
            "shows no effect of cache_salt, so each system prompt starts with a line that differs "
            "by tenant; if the server is vLLM, SGLang or llama.cpp, set --server-kind"
        )


async def _probe_cached_tokens(
    client: ServerClient, info: ServerInfo, text: str, **options: Any
) -> int | None:
    completion = await send_probe(client, info, text, **options)
    return completion.usage.get_cached_tokens() if completion and completion.usage else None


def _build_uncached_text() -> str:
    return secrets.token_hex(8) + " word" * PROBE_WORD_COUNT
