"""What the adapter and the plugin add to vLLM's requests and responses.

A request has `RequestOptions` as a JSON string in `vllm_xargs`. The last chunk of a response has a
`WorkReport` in `kv_transfer_params`, which also shows that a server has the plugin.
"""

import json
import math
from typing import Annotated

import msgspec

from plas.protocol.cost_model import DEFAULT_COST_MODEL, CostModel
from plas.protocol.priority import Priority

VLLM_VERSION = "0.33.0"
"""The plugin overrides private methods of vLLM's scheduler, so it accepts no other version."""
FIELD_NAME = "plas_v1"
"""The key in both objects. It changes with the format, so different formats ignore each other."""
MAX_VALUE = 1 << 62
"""No number is larger, so that the plugin's arithmetic cannot overflow."""

_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_VALUE)]


class Release(msgspec.Struct, array_like=True, frozen=True):
    """The context of an attempt is no longer needed, except for its first `kept_tokens`."""

    session_id: str
    attempt_id: int
    kept_tokens: _Count


class RequestOptions(msgspec.Struct, omit_defaults=True, forbid_unknown_fields=True):
    """The defaults apply to other clients' requests, which run at once and pace nothing."""

    attempt_id: int | None = None
    priority: Priority = Priority(slowdown_target=1000.0)
    attained_service_us: _Count = 0
    ceiling_us: _Count = MAX_VALUE
    """The request is aborted if a recomputation could take its service beyond this."""
    waited_s: float = 0.0
    wait_timeout_s: Annotated[float, msgspec.Meta(gt=0)] = math.inf
    """Unless it is promoted, the request is aborted after this long without a token. The wait for
    the first token includes `waited_s`."""
    cost_model: CostModel = DEFAULT_COST_MODEL
    """The step times that the adapter has measured, in model seconds."""
    time_scale: Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)] = 1.0
    # vLLM has no other channel to its scheduler, so a request carries the news about other ones.
    service_updates: list[tuple[int, _Count]] = []
    """Attempt IDs with their new `attained_service_us`."""
    releases: list[Release] = []

    def __post_init__(self) -> None:
        target, *other_values = msgspec.structs.astuple(self.priority)
        if not (target == math.inf or 0 < target <= MAX_VALUE):
            raise ValueError(f"slowdown_target is {target}, expected a positive number")
        for value in (self.waited_s, *other_values, *msgspec.structs.astuple(self.cost_model)):
            if not abs(value or 0) <= MAX_VALUE:
                raise ValueError(f"{value} in waited_s, priority or cost_model is out of range")


class WorkReport(msgspec.Struct, frozen=True, gc=False):
    """The totals of one request, with any recomputation after a preemption."""

    service_us: _Count
    prefill_tokens: _Count
    max_num_seqs: Annotated[int, msgspec.Meta(ge=1)]
    """The server's option, which stock vLLM does not report."""
    abort_cause: str | None = None
    """Why the plugin has ended the request early, if it has."""


class TransferParameters(msgspec.Struct, frozen=True, gc=False):
    report: WorkReport | None = msgspec.field(default=None, name=FIELD_NAME)


def encode_options(options: RequestOptions) -> dict[str, str]:
    """Return the `vllm_xargs` of a request. Unlike msgspec, `json` can encode infinity."""
    return {FIELD_NAME: json.dumps(msgspec.to_builtins(options))}


def decode_options(arguments: dict[str, object] | None) -> RequestOptions:
    """Return the options in the `vllm_xargs` of a request. Raises `ValueError`."""
    text = (arguments or {}).get(FIELD_NAME, "{}")
    try:
        return msgspec.convert(json.loads(str(text)), RequestOptions)
    except (ValueError, RecursionError, OverflowError, msgspec.ValidationError) as error:
        raise ValueError(f"vllm_xargs.{FIELD_NAME} is invalid: {error}") from error
