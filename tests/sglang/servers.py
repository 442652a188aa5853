"""Real SGLang servers on the CPU. One takes about 40 s to start and 2 GB, so share them."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import NamedTuple

import pytest

from plas.bench.peers.children import Child, fetch_list
from plas.runtime.ports import PortReservations

SGLANG_DIRECTORY = Path(
    os.environ.get("PLAS_SGLANG_DIRECTORY") or Path(sys.prefix).parent / ".tools/sglang"
)
"""The result of scripts/install-sglang.sh, which `make test-sglang` runs."""
MODEL_NAME = "small"
ENVIRONMENT = (
    "SGLANG_USE_CPU_ENGINE=1",
    "SGLANG_HOST_IP=127.0.0.1",
    "GLOO_SOCKET_IFNAME=lo",
    "HF_HUB_OFFLINE=1",
    "OMP_NUM_THREADS=1",
)
DEFAULT_ARGUMENTS = (
    *("--device=cpu", "--attention-backend=torch_native", "--sampling-backend=pytorch"),
    *("--sleep-on-idle", "--max-total-tokens=32768", "--max-running-requests=8"),
    *("--enable-priority-scheduling", "--enable-cache-report", f"--served-model-name={MODEL_NAME}"),
)
RANDOM_WEIGHT_ARGUMENTS = (
    "--load-format=dummy",
    '--json-model-override-args={"n_layer": 1}',
)
"""Much faster, with random output. The tokenizer and the chat template stay those of the model."""


class SglangServer(NamedTuple):
    url: str
    child: Child


@contextmanager
def deploy_sglang(log_directory: Path, *arguments: str) -> Iterator[SglangServer]:
    """Skip the test without SGLang. `arguments` override those of `DEFAULT_ARGUMENTS`."""
    if not (SGLANG_DIRECTORY / "model").exists():
        pytest.skip("needs SGLang: run `make test-sglang`, or set PLAS_SGLANG_DIRECTORY")
    with PortReservations() as stack:
        port = stack.allocate_port("127.0.0.1")
        command = ["env", *ENVIRONMENT, f"{SGLANG_DIRECTORY}/bin/python", "-m"]
        command += ["sglang.launch_server", f"--model-path={SGLANG_DIRECTORY}/model"]
        command += ["--host=127.0.0.1", f"--port={port}", *DEFAULT_ARGUMENTS, *arguments]
        child, url = (
            Child(stack, command, log_directory / f"sglang-{port}.log"),
            f"http://127.0.0.1:{port}",
        )
        child.wait_until_ready(partial(fetch_list, f"{url}/v1/models", "data"))
        yield SglangServer(url, child)
