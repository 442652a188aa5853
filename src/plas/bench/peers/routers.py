"""The command lines of the peer routers."""

import json
from typing import Any

import msgspec

from plas.launcher.topology import LOOPBACK
from plas.protocol.cost_model import DEFAULT_COST_MODEL, PS_PER_S

DYNAMO_ROUTER_NAMES = ("dynamo-kv", "thunderagent")
ROUTER_NAMES = ("sglang-router", "vllm-router", *DYNAMO_ROUTER_NAMES)

# The share of the cache that vllm-router's tuning guide tells an operator to configure.
CAPACITY_RATIO = 0.95
# High enough that no run reaches them, so that the routers' scheduling decides the result.
REQUEST_LIMIT = 1_000_000
TIMEOUT_S = 100_000
BACKLOG = 4096

# The defaults of vllm-router 0.2.0, which are divided by the time scale.
PROGRAM_SCHEDULING_TIMERS_S = {
    "metrics_interval_seconds": 1.0,
    "force_resume_timeout_seconds": 300.0,
    "paused_retention_ttl_seconds": 1800.0,
    "shared_prefix_freshness_warmup_seconds": 100.0,
    "max_acting_ttl_seconds": 10.0,
}
EVICTION_INTERVAL_S = 60


class RouterSettings(msgspec.Struct, frozen=True):
    name: str
    python: str
    """The interpreter of the environment in which the router is installed."""
    arguments: list[str] = []
    """Appended to the command line."""
    program_scheduling: dict[str, Any] | None = {}
    """Overrides of vllm-router's program scheduling configuration. None disables the feature."""


def build_program_scheduling(cache_tokens: int, time_scale: float) -> dict[str, Any]:
    """Give vllm-router the engines' true capacity and cost model, in wall seconds."""

    def scale_durations(durations: dict[str, float], unit_s: float) -> dict[str, float]:
        return {name: duration * unit_s / time_scale for name, duration in durations.items()}

    model = DEFAULT_COST_MODEL
    prefill_model_ps = {
        "intercept_seconds": model.step_overhead_s * PS_PER_S,
        "linear_seconds_per_1k_tokens": model.prefill_token_ps * 1e3,
        "quadratic_seconds_per_1k_tokens_squared": model.prefill_attention_ps * 1e6 / 2,
    }
    decode_model_ps = {
        "fixed_step_seconds": model.step_overhead_s * PS_PER_S,
        "batch_step_seconds_per_request": model.decode_sequence_ps,
        "context_step_seconds_per_token": model.decode_context_ps,
    }
    return {
        "program_scheduling_enable_key": "auto",
        "token_count_mode": "estimated",
        "global_queue": True,
        "token_capacity_per_dp_rank": int(cache_tokens * CAPACITY_RATIO),
        "max_active_programs_per_target": REQUEST_LIMIT,
        "queue_timeout_seconds": TIMEOUT_S,
        "prefill_cost_model": scale_durations(prefill_model_ps, 1 / PS_PER_S)
        | {"decode_throughput_alpha": 0.15},
        "decode_throughput_model": scale_durations(decode_model_ps, 1 / PS_PER_S),
        **scale_durations(PROGRAM_SCHEDULING_TIMERS_S, 1.0),
    }


def build_router_command(
    settings: RouterSettings,
    worker_urls: list[str],
    port: int,
    metrics_port: int,
    cache_tokens: int,
    time_scale: float,
) -> list[str]:
    options: dict[str, object] = {
        "--host": LOOPBACK,
        "--port": port,
        "--prometheus-host": LOOPBACK,
        "--prometheus-port": metrics_port,
        "--request-timeout-secs": TIMEOUT_S,
        "--worker-startup-check-interval": 1,
    }
    flags = []
    if settings.name == "sglang-router":
        options |= {
            "--policy": "cache_aware",
            "--log-level": "warn",
            "--eviction-interval-secs": max(1, round(EVICTION_INTERVAL_S / time_scale)),
        }
    else:
        options |= {
            "--policy": "consistent_hash",
            "--log-level": "error",
            "--max-concurrent-requests": REQUEST_LIMIT,
            "--queue-size": REQUEST_LIMIT,
            "--listen-backlog": BACKLOG,
        }
        if (overrides := settings.program_scheduling) is not None:
            flags.append("--enable-program-scheduling")
            scheduling = build_program_scheduling(cache_tokens, time_scale) | overrides
            options["--program-scheduling-config-json"] = json.dumps(scheduling)
    module = settings.name.replace("-", "_") + ".launch_router"
    return [
        # Without this variable, sglang-router tries to download a tokenizer for each worker.
        *("env", "HF_HUB_OFFLINE=1", settings.python, "-m", module),
        *(str(item) for option in options.items() for item in option),
        *flags,
        *settings.arguments,
        *("--worker-urls", *worker_urls),
    ]
