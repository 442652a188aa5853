"""The names that the plugin takes from vLLM. Importing this fails with another version of vLLM."""

import vllm

from vllm_plugin.protocol import VLLM_VERSION

if vllm.__version__.partition("+")[0] != VLLM_VERSION:
    raise RuntimeError(
        f"the plas scheduler plugin requires vLLM {VLLM_VERSION}, and this is {vllm.__version__}; "
        f"install vllm=={VLLM_VERSION}, or remove --scheduler-cls to run without the plugin"
    )

from vllm.outputs import RequestError
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs
from vllm.v1.request import Request, RequestStatus

__all__ = [
    "AsyncScheduler",
    "EngineCoreOutput",
    "EngineCoreOutputs",
    "Request",
    "RequestError",
    "RequestStatus",
]
