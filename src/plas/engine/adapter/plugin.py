"""The adapter's side of the vLLM plugin. It holds commands until a request can carry them."""

import msgspec

from plas.engine.adapter.attempt import Attempt
from plas.engine.adapter.cache_model import build_session_id
from plas.engine.adapter.open_requests import OpenRequests
from plas.engine.simulated.prefix_cache import count_common_bytes
from plas.engine.vllm.protocol import Release, RequestOptions, encode_options
from plas.protocol.engines import ReleaseContext, SetService
from plas.protocol.segments import count_tokens

MAX_SESSION_COUNT = 2048
"""The contexts of less recent sessions cannot be released. The server has usually evicted them."""


class PluginClient:
    def __init__(self, requests: OpenRequests, wait_timeout_s: float, time_scale: float) -> None:
        self._requests = requests
        self._wait_timeout_s = wait_timeout_s
        self._time_scale = time_scale
        self._prompts: dict[str, dict[int, bytes]] = {}
        """By session ID, least recent first, and by attempt ID."""
        self._service_updates: dict[int, int] = {}
        self._releases: list[Release] = []

    def update_service(self, command: SetService) -> None:
        self._service_updates[command.attempt_id] = command.attained_service_us

    def release_contexts(self, command: ReleaseContext) -> None:
        session_id = build_session_id(command.tenant, command.program_id)
        prompts = self._prompts.get(session_id, {})
        for attempt_id, prompt in list(prompts.items()):
            if not command.kept_prompt.startswith(prompt):
                del prompts[attempt_id]
                kept_prefix = prompt[: count_common_bytes(prompt, command.kept_prompt)]
                kept_tokens = int(count_tokens(kept_prefix) * self._requests.cache.token_ratio)
                self._releases.append(Release(session_id, attempt_id, kept_tokens))

    def build_arguments(self, attempt: Attempt, now: float) -> dict[str, str]:
        """Return the `vllm_xargs` of the request that `attempt` is sending."""
        dispatch, elapsed_s = attempt.dispatch, now - attempt.arrived_at
        session_id = build_session_id(dispatch.tenant, dispatch.program_id)
        # The attempt takes over the blocks of the contexts that it extends.
        self._prompts[session_id] = {
            attempt_id: prompt
            for attempt_id, prompt in self._prompts.pop(session_id, {}).items()
            if not dispatch.prompt.startswith(prompt)
        } | {dispatch.attempt_id: dispatch.prompt}
        if len(self._prompts) > MAX_SESSION_COUNT:
            del self._prompts[next(iter(self._prompts))]
        overdue_in_s = dispatch.priority.overdue_in_s
        options = RequestOptions(
            attempt_id=dispatch.attempt_id,
            priority=msgspec.structs.replace(
                dispatch.priority,
                slack_s=dispatch.priority.slack_s - elapsed_s,
                overdue_in_s=None if overdue_in_s is None else overdue_in_s - elapsed_s,
            ),
            attained_service_us=attempt.attained_service_us + attempt.service_us,
            ceiling_us=attempt.compute_unused_grant_us(),
            waited_s=now - attempt.progressed_at,
            wait_timeout_s=self._wait_timeout_s,
            cost_model=self._requests.calibration.timing_model,
            time_scale=self._time_scale,
            service_updates=list(self._service_updates.items()),
            releases=self._releases,
        )
        self._service_updates, self._releases = {}, []
        return encode_options(options)
