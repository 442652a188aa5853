"""A vLLM platform plugin that has no device."""

from typing import Any

from vllm.platforms.interface import Platform, PlatformEnum


class SimulatedPlatform(Platform):
    """vLLM's own CPU platform would turn off asynchronous scheduling, which GPUs have."""

    _enum = PlatformEnum.OOT
    device_name = "cpu"
    device_type = "cpu"

    @classmethod
    def check_and_update_config(cls, vllm_config: Any) -> None:
        vllm_config.parallel_config.worker_cls = f"{__package__}.worker.SleepingWorker"

    @classmethod
    def import_kernels(cls) -> None:
        """The worker calls no kernel."""

    @classmethod
    def is_pin_memory_available(cls) -> bool:
        return False


def get_class_name() -> str:
    """Answer vLLM's platform detection."""
    return f"{__name__}.SimulatedPlatform"
