"""Keeps tenants from sharing a server's caches, which would show them each other's prompts."""

import hashlib
from typing import Any

import msgspec

from plas.engine.adapter.conversation import split_messages
from plas.engine.adapter.server_info import ServerInfo


def isolate_prefix_cache(body: dict[str, Any], info: ServerInfo, tenant_salt: str) -> None:
    if info.kind == "llama.cpp":
        body["cache_prompt"] = False  # llama.cpp cannot partition its cache.
        return
    salt = _hash_value(tenant_salt, bytes(body.pop("cache_salt", b"")))
    if info.accepts_cache_salt:
        body["cache_salt"] = salt
    if info.needs_tenant_marker:
        _insert_marker(body, f"[session {salt[:16]}]")


def isolate_media_cache(messages: list[msgspec.Raw], tenant_salt: str) -> list[msgspec.Raw]:
    """Salt the `uuid` of each content part. vLLM caches media under it, without `cache_salt`."""
    decoded_messages = msgspec.json.decode(b"[%b]" % b",".join(messages))
    for message in decoded_messages:
        if isinstance(parts := message.get("content"), list):
            for part in parts:
                if part.get("uuid") is not None:
                    part["uuid"] = _hash_value(tenant_salt, msgspec.json.encode(part["uuid"]))
    return [msgspec.Raw(msgspec.json.encode(message)) for message in decoded_messages]


def _hash_value(tenant_salt: str, value: bytes) -> str:
    return hashlib.sha256(tenant_salt.encode() + value).hexdigest()


def _insert_marker(body: dict[str, Any], marker: str) -> None:
    """Start the system prompt and the tools with `marker`. A template can put either first."""
    if "tools" in body:
        body["tools"] = tools = msgspec.json.decode(body["tools"])
        for tool in tools:
            if isinstance(tool, dict) and isinstance(function := tool.get("function"), dict):
                description = f"{marker} {function.pop('description', None) or ''}"
                tool["function"] = {"description": description, **function}
                if not (function.get("defer_loading") or tool.get("defer_loading")):
                    break  # A template can hide each earlier tool.
    if messages := body["messages"]:
        first_message, *later_messages = split_messages(messages[0])
        message = msgspec.json.decode(first_message)
        if message["role"] in ("system", "developer"):
            message["content"] = _prepend_text(f"{marker}\n", message.get("content") or "")
            messages[:1] = [msgspec.Raw(msgspec.json.encode(message)), *later_messages]
            return
    messages.insert(0, msgspec.Raw(msgspec.json.encode({"role": "system", "content": marker})))


def _prepend_text(text: str, content: str | list[dict[str, Any]]) -> str | list[dict[str, Any]]:
    """A template can render only the first part, so that keeps its own text."""
    if isinstance(content, str):
        return text + content
    match content:
        case [{"type": "text", "text": str(first_text)} as first_part, *later_parts]:
            return [{**first_part, "text": text + first_text}, *later_parts]
    return [{"type": "text", "text": text}, *content]
