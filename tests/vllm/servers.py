"""Real vLLM servers for tests. One takes about 30 s to start and 1.3 GB, so share them."""

import sys
from pathlib import Path

from plas.bench.peers.engines import Fleet, deploy_engines

VLLM_PROGRAM = Path(sys.prefix).parent / ".tools/vllm/bin/vllm"
"""`make tools` installs it beside the virtual environment that runs the tests."""
PARSER_ARGUMENTS = ("--enable-auto-tool-choice", "--tool-call-parser=hermes")


def deploy_vllm(log_directory, *arguments, count=1, time_scale=1.0, preset="small-cache"):
    """Return a context manager of `Engines`. `arguments` are further options of `vllm serve`."""
    fleet = Fleet(
        count, preset, time_scale, vllm_program=str(VLLM_PROGRAM), vllm_arguments=[*arguments]
    )
    return deploy_engines(fleet, log_directory)
