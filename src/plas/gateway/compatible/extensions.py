"""Fields of a request that its API does not define. Servers do, so they are forwarded."""

from contextlib import suppress
from typing import Generic, TypeVar

import msgspec

from plas.gateway.errors import build_request_error, decode_json
from plas.gateway.http.exchange import HttpError
from plas.gateway.sampling import JsonObject

BodyT = TypeVar("BodyT", bound=msgspec.Struct)

MAX_FIELD_COUNT = 256

RESULT_FIELD_PREFIX = "return_"
"""Servers use this prefix for each option that adds a field to their response."""
_FORWARDED_RESULT_FIELDS = ("return_tokens_as_token_ids", "return_mm_kwargs")
"""In vLLM, these affect only the spelling of tokens in `logprobs`, and other routes."""
_RESULT_REASON = "the results of this route do not hold it"

UNSUPPORTED_FIELDS = {
    name: reason
    for reason, names in {
        "a call has one output": "n n_cmpl best_of use_beam_search",
        _RESULT_REASON: (
            "logprobs top_logprobs prompt_logprobs n_probs echo audio image moderation "
            "logprob_token_ids enable_response_messages"
        ),
        "use `tools` and `tool_choice`": "functions function_call",
        "this API has another field for it": (
            "input_ids max_completion_tokens n_predict previous_input_messages"
        ),
        "the scheduler places and orders calls": (
            "priority id_slot kv_transfer_params data_parallel_rank routed_dp_rank rid request_id "
            "bootstrap_host bootstrap_port bootstrap_room session_params ec_transfer_params"
        ),
        "a fleet serves one model and chat template": "chat_template lora lora_path",
        "it needs a service of the vendor": (
            "web_search_options mcp_servers container compaction background conversation prompt "
            "thread resumption"
        ),
    }.items()
    for name in names.split()
}
_DISABLED_VALUES: tuple[object, ...] = (None, False, [], {"type": "disabled"})

_fields_decoder = msgspec.json.Decoder(dict[str, msgspec.Raw])
_value_decoder = msgspec.json.Decoder()


class BodyDecoder(Generic[BodyT]):
    def __init__(self, body_type: type[BodyT]) -> None:
        """`body_type` must forbid unknown fields. A body without any is then scanned only once.

        Like the servers, it coerces values such as `"0.5"`, and takes null for an omitted field.
        """
        self._decoder = msgspec.json.Decoder(body_type, strict=False)
        self._field_names = frozenset(body_type.__struct_encode_fields__)

    def decode(self, data: bytes) -> tuple[BodyT, JsonObject]:
        """Return the body and its extensions."""
        try:
            return self._decoder.decode(data), {}
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            fields = decode_json(_fields_decoder, data, "request body")
        if len(fields) > MAX_FIELD_COUNT:
            raise build_request_error(
                f"the body has {len(fields)} fields; the limit is {MAX_FIELD_COUNT}"
            )
        extensions: JsonObject = {}
        for name in sorted(fields.keys() - self._field_names):
            value = fields.pop(name)
            if (reason := _find_rejection_reason(name)) is None:
                extensions[name] = decode_json(_value_decoder, value, f"`{name}`")
            elif not _is_disabled(name, value):
                raise build_unsupported_error(name, reason)
        data = msgspec.json.encode(remove_null_fields(fields))
        return decode_json(self._decoder, data, "request body"), extensions


def remove_null_fields(fields: dict[str, msgspec.Raw]) -> dict[str, msgspec.Raw]:
    return {name: value for name, value in fields.items() if value != msgspec.Raw(b"null")}


def build_unsupported_error(field: str, reason: str) -> HttpError:
    return build_request_error(f"`{field}` is not supported: {reason}")


def reject_vendor_fields(values: dict[str, object]) -> None:
    """Reject the first of `values` that is set. Each would change the answer of its vendor."""
    for field, value in values.items():
        if value:
            raise build_unsupported_error(field, "it needs a model or a service of the vendor")


def build_vendor_tool_error(path: str, tool_type: str) -> HttpError:
    reason = f"a tool of type {tool_type!r} needs a model or a service of the vendor"
    return build_unsupported_error(path, reason)


def _find_rejection_reason(name: str) -> str | None:
    if name.startswith(RESULT_FIELD_PREFIX) and name not in _FORWARDED_RESULT_FIELDS:
        return _RESULT_REASON
    return UNSUPPORTED_FIELDS.get(name)


def _is_disabled(name: str, encoded_value: msgspec.Raw) -> bool:
    value = decode_json(_value_decoder, encoded_value, f"`{name}`")
    if name == "prompt_logprobs":  # 0 asks for the probability of each prompt token.
        return value is None or value is False
    with suppress(msgspec.ValidationError):
        value = msgspec.convert(value, bool | None, strict=False)
    return value in ((None, True) if name in ("n", "best_of") else _DISABLED_VALUES)
