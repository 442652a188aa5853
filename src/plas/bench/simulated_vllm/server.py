"""The command line of a `vllm serve` on the simulated platform."""

import json
from collections.abc import Sequence
from pathlib import Path

import msgspec

from plas.bench.simulated_vllm.settings import TOKEN_BYTES, WorkerSettings
from plas.bench.simulated_vllm.vocabulary import MODEL_DIRECTORY, export_model
from plas.protocol.cost_model import MAX_NUM_SEQS, MAX_STEP_TOKENS, HostTier
from plas.protocol.engines import SIMULATED_MODEL

ENTRY_POINTS = f"""\
[vllm.platform_plugins]
plas_simulated = {__package__}.platform:get_class_name
[vllm.general_plugins]
plas_tokenizer = {__package__}.tokenizer:install_tokenizer
"""
# vLLM binds this endpoint to a free port of $VLLM_HOST_IP.
KV_EVENTS_CONFIG = {"enable_kv_cache_events": True, "publisher": "zmq", "endpoint": "tcp://*:0"}
OFFLOADED_BLOCK_TOKENS = 256
STORE_DIRECTORY = "store"


def write_server_files(directory: Path) -> None:
    """Fill the empty `directory` with the model, and with plas as an importable distribution.

    The entry points are not in plas's own metadata, or a vLLM whose environment has plas
    installed would select the simulated platform instead of its GPU.
    """
    export_model(directory, "{{ message.content or '' }}")
    metadata_directory = directory / "plas_simulated_vllm-0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: plas-simulated-vllm\nVersion: 0\n")
    (metadata_directory / "entry_points.txt").write_text(ENTRY_POINTS)


def unlink_host_caches(directory: Path) -> None:
    """Remove the names of the servers' shared memory, which vLLM's GPU worker would remove."""
    for path in Path("/dev/shm").glob(f"vllm_offload_{directory.name}-*"):
        path.unlink()


def _build_transfer_config(tier: HostTier, directory: Path, port: int) -> str:
    """A shared store is vLLM's file system tier, which has no limit on its size."""
    options = {
        "cpu_bytes_to_use": tier.cache_tokens * TOKEN_BYTES,
        "block_size": OFFLOADED_BLOCK_TOKENS,
        "offload_prompt_only": False,
    }
    store = {"type": "fs", "root_dir": str(directory / STORE_DIRECTORY)}
    tiers = {"spec_name": "TieringOffloadingSpec", "secondary_tiers": [store]}
    return json.dumps(
        {
            "kv_connector": "OffloadingConnector",
            "kv_role": "kv_both",
            "engine_id": f"{directory.name}-{port}",
            "kv_connector_extra_config": options | tiers if tier.is_shared else options,
        }
    )


def build_server_command(
    program: str,
    directory: Path,
    host: str,
    port: int,
    settings: WorkerSettings,
    arguments: Sequence[str],
) -> list[str]:
    """`program` is the `vllm` executable, and `directory` is that of `write_server_files`."""
    environment = {
        "PYTHONPATH": directory,
        "VLLM_CACHE_ROOT": directory,
        "VLLM_CONFIG_ROOT": directory,
        "VLLM_HOST_IP": host,
        "VLLM_NO_USAGE_STATS": 1,
        "HF_HUB_OFFLINE": 1,
        "OMP_NUM_THREADS": 1,
    }
    if settings.host_tier is not None:
        transfer_config = _build_transfer_config(settings.host_tier, directory, port)
        arguments = ("--kv-transfer-config", transfer_config, *arguments)
    return [
        *("env", *(f"{name}={value}" for name, value in environment.items())),
        *(program, "serve", str(directory / MODEL_DIRECTORY), f"--host={host}", f"--port={port}"),
        f"--served-model-name={SIMULATED_MODEL}",
        f"--max-num-seqs={MAX_NUM_SEQS}",
        f"--max-num-batched-tokens={MAX_STEP_TOKENS}",
        "--enforce-eager",
        "--disable-uvicorn-access-log",
        "--scheduling-policy=priority",
        "--enable-prompt-tokens-details",
        *("--kv-events-config", json.dumps(KV_EVENTS_CONFIG)),
        *("--additional-config", msgspec.json.encode(settings).decode()),
        *arguments,
    ]
