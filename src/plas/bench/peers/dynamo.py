"""Dynamo's frontend with its KV router or its ThunderAgent scheduler, in front of HTTP engines."""

import socket
import tempfile
from functools import partial
from pathlib import Path

import psutil

from plas.bench.live.chat import TOOL_TOKENS
from plas.bench.peers.children import Child, fetch_list
from plas.bench.peers.engines import Fleet
from plas.bench.peers.routers import RouterSettings
from plas.bench.simulated_vllm.vocabulary import MODEL_DIRECTORY, export_model
from plas.launcher.topology import LOOPBACK
from plas.protocol.cost_model import ENGINE_PRESETS
from plas.protocol.engines import SIMULATED_MODEL
from plas.protocol.segments import BYTES_PER_TOKEN
from plas.runtime.config import ConfigError
from plas.runtime.ports import PortReservations

BLOCK_TOKENS = 64
TOKENIZER_CACHE_BYTES = 4 << 30
"""Enough that the frontend tokenizes only the new messages of a long history."""
MESSAGE_TEMPLATE = (
    f"{{% if tools and loop.first %}}<system>{'0' * TOOL_TOKENS * BYTES_PER_TOKEN}{{% endif %}}"
    "<{{ message.role }}>{{ message.content }}"
)
"""The role tokens let the worker restore the messages, and the frontend cache its tokenization.

The tools of `plas replay` become a message with their token count.
"""
# The defaults of Dynamo 1.6.1, which are divided by the time scale.
THUNDERAGENT_TIMERS_S = {"scheduler-interval": 5, "acting-decay-tau": 1, "resume-timeout": 1800}
# The engines' KV events have no token IDs, so the router models their LRU caches.
CACHE_ARGUMENTS = ("--no-router-kv-events", "--router-approximate-cache-policy=lru")


def start_dynamo(
    stack: PortReservations,
    router: RouterSettings,
    fleet: Fleet,
    engine_urls: list[str],
    port: int,
    log_directory: Path,
) -> list[Child]:
    """Return the routing processes once the frontend serves on `port`."""
    _check_isolation()
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="plas-dynamo-")))
    export_model(directory, MESSAGE_TEMPLATE)
    model_path = directory / MODEL_DIRECTORY
    environment = [
        *(f"PYTHONPATH={directory}", f"HOME={directory}", "HF_HUB_OFFLINE=1", "DO_NOT_TRACK=1"),
        *("DYN_DISCOVERY_BACKEND=file", f"DYN_FILE_KV={directory / 'discovery'}", "DYN_LOG=warn"),
        *("DYN_REQUEST_PLANE=tcp", "DYN_EVENT_PLANE=zmq", "DYN_TOKEN_IDS_AS_BYTES=1"),
        f"DYN_TOKENIZER_CACHE_BYTES={TOKENIZER_CACHE_BYTES}",
        *(
            f"DYN_{name}_HOST={LOOPBACK}"
            for name in ("TCP_RPC", "TCP_RESPONSE_STREAM", "EVENT_PLANE")
        ),
    ]

    def start_module(log_name: str, *arguments: object) -> Child:
        command = ["env", *environment, router.python, "-m", *map(str, arguments)]
        return Child(stack, command, log_directory / f"{log_name}.log")

    # Workers with the public model name would let the frontend bypass ThunderAgent.
    worker_model = SIMULATED_MODEL if router.name == "dynamo-kv" else "backend"
    block_count = ENGINE_PRESETS[fleet.engine_preset] // BLOCK_TOKENS
    arguments = (worker_model, model_path, BLOCK_TOKENS, block_count)
    workers = [
        start_module(f"dynamo-worker-{index}", f"{__package__}.dynamo_worker", url, *arguments)
        for index, url in enumerate(engine_urls)
    ]
    for worker in workers:
        worker.wait_until_ready(worker.read_ready_urls)
    frontend = ["dynamo.frontend", f"--http-host={LOOPBACK}", f"--http-port={port}"]
    children = []
    if router.name == "dynamo-kv":
        frontend += ["--router-mode=kv", *CACHE_ARGUMENTS, *router.arguments]
    else:
        scheduler = ["dynamo.thunderagent_router", "--endpoint=dynamo.backend.generate"]
        scheduler += [f"--model-name={SIMULATED_MODEL}", f"--model-path={model_path}"]
        scheduler += [f"--router-block-size={BLOCK_TOKENS}", *CACHE_ARGUMENTS]
        for name, duration_s in THUNDERAGENT_TIMERS_S.items():
            scheduler.append(f"--{name}-seconds={duration_s / fleet.time_scale}")
        children.append(start_module(router.name, *scheduler, *router.arguments))
    children.append(start_module("dynamo-frontend", *frontend))
    children[0].wait_until_ready(partial(_lists_model, f"http://{LOOPBACK}:{port}"))
    return children


def _check_isolation() -> None:
    for name, addresses in psutil.net_if_addrs().items():
        if name != "lo" and any(address.family != socket.AF_PACKET for address in addresses):
            raise ConfigError(
                f"Dynamo would listen on {name} without authentication; run this command and "
                "`plas replay` in a network namespace that has only loopback (`unshare --net`)"
            )


def _lists_model(url: str) -> bool:
    return any(model["id"] == SIMULATED_MODEL for model in fetch_list(f"{url}/v1/models", "data"))
