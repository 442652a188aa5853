"""A vLLM worker that spends the cost model's time on each step, and samples random tokens."""

import random
import time
from typing import Any

import msgspec
import torch
from vllm.logger import init_logger
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import FullAttentionSpec
from vllm.v1.outputs import AsyncModelRunnerOutput, LogprobsLists, ModelRunnerOutput
from vllm.v1.worker.worker_base import CompilationTimes, WorkerBase

from plas.bench.simulated_vllm.settings import HEAD_SIZE, WorkerSettings
from plas.bench.simulated_vllm.transfers import SimulatedLink
from plas.bench.simulated_vllm.vocabulary import EOS_ID, WORD_COUNT, find_scripted_reply
from plas.protocol.cost_model import DEFAULT_COST_MODEL, PS_PER_S, HostTier

MAX_LATENESS_S = 0.1
"""If the host delays a step by up to this wall time, the following steps sleep that much less."""
ACCELERATED_SLEEP_S = 0.016
"""The shortest sleep at a time scale above 1. The steps that end meanwhile then run back to back,
which saves a third of the CPU time."""
LAG_WARNING_S = 1.0
"""The worker warns each time that the remaining delays add up to this wall time."""

logger = init_logger(f"vllm.{__name__}")


class _Sequence(msgspec.Struct):
    prompt_tokens: int
    reply_ids: list[int]
    logprob_count: int | None

    def sample_token(self, output_index: int) -> int:
        if not self.reply_ids:
            return int(random.random() * WORD_COUNT)
        return self.reply_ids[output_index] if output_index < len(self.reply_ids) else EOS_ID


class _PendingStep(AsyncModelRunnerOutput):
    """vLLM schedules the next step before it waits for this one, as it does with a GPU."""

    def __init__(self, output: ModelRunnerOutput, ends_at: float, min_sleep_s: float) -> None:
        self._min_sleep_s = min_sleep_s
        self._output = output
        self.ends_at = ends_at

    def get_output(self) -> ModelRunnerOutput:
        if (remaining_s := self.ends_at - time.monotonic()) > 0:
            time.sleep(max(remaining_s, self._min_sleep_s))
        return self._output

    def get_kv_connector_output(self) -> None:
        """vLLM needs this only if `get_output` fails."""


class SleepingWorker(WorkerBase):
    def init_device(self) -> None:
        self._settings = msgspec.convert(self.vllm_config.additional_config, WorkerSettings)
        block_tokens, tier = self.cache_config.block_size, self._settings.host_tier or HostTier()
        self._cache_spec = FullAttentionSpec(
            block_size=block_tokens, num_kv_heads=1, head_size=HEAD_SIZE, dtype=torch.half
        )
        self._link = SimulatedLink(tier, block_tokens, self._settings.time_scale)
        self._sequences: dict[str, _Sequence] = {}
        self._step = _PendingStep(ModelRunnerOutput([], {}), 0.0, 0.0)
        self._lag_s = 0.0

    def load_model(self, **options: Any) -> None:
        """The model has no weights."""

    def initialize_from_config(self, kv_cache_config: Any) -> None:
        """The cache exists only in the scheduler's accounting."""

    def compile_or_warm_up_model(self) -> CompilationTimes:
        return CompilationTimes(0.0, 0.0)

    def get_kv_connector_handshake_metadata(self) -> None:
        """The `OffloadingConnector` has none."""

    def get_supported_tasks(self) -> tuple[str, ...]:
        return ("generate",)

    def get_supported_kv_cache_layouts(self) -> list[str]:
        return ["LBNHC"]

    def get_kv_cache_spec(self) -> dict[str, FullAttentionSpec]:
        return {"model.layers.0.self_attn": self._cache_spec}

    def determine_available_memory(self) -> int:
        """Return the bytes of `cache_tokens`, plus the null block that vLLM reserves."""
        block_count = self._settings.cache_tokens // self._cache_spec.block_size + 1
        return int(block_count * self._cache_spec.page_size_bytes)

    def execute_model(self, scheduler_output: SchedulerOutput) -> ModelRunnerOutput | None:
        """Start a step. Unless it is empty, vLLM collects its output with `sample_tokens`."""
        for request_id in scheduler_output.finished_req_ids:
            self._sequences.pop(request_id, None)
        output = ModelRunnerOutput([], {})
        if has_work := bool(scheduler_output.total_num_scheduled_tokens):
            self._start_step(scheduler_output, output)
        if (metadata := scheduler_output.kv_connector_metadata) is not None:
            output.kv_connector_output = self._link.run_jobs(metadata, self._step.ends_at)
        return None if has_work else output

    def sample_tokens(self, grammar_output: Any) -> _PendingStep:
        return self._step

    def _start_step(self, scheduler_output: SchedulerOutput, output: ModelRunnerOutput) -> None:
        work_ps = 0
        for request_id, position, output_tokens in self._list_scheduled(scheduler_output):
            sequence = self._sequences[request_id]
            new_tokens = scheduler_output.num_scheduled_tokens[request_id]
            yields_token = position + new_tokens >= sequence.prompt_tokens + output_tokens
            if yields_token and output_tokens and new_tokens == 1:
                work_ps += DEFAULT_COST_MODEL.compute_decode_ps(position + 1, 1)
            else:
                work_ps += DEFAULT_COST_MODEL.compute_prefill_ps(position, new_tokens)
            output.req_id_to_index[request_id] = len(output.req_ids)
            output.req_ids.append(request_id)
            token_ids = [sequence.sample_token(output_tokens)] if yields_token else []
            output.sampled_token_ids.append(token_ids)
        output.logprobs = self._build_logprobs(output)
        step_s = DEFAULT_COST_MODEL.step_overhead_s + work_ps / PS_PER_S
        started_at = self._find_step_start(bool(scheduler_output.scheduled_cached_reqs.req_ids))
        time_scale = self._settings.time_scale
        min_sleep_s = ACCELERATED_SLEEP_S if time_scale > 1 else 0.0
        self._step = _PendingStep(output, started_at + step_s / time_scale, min_sleep_s)

    def _build_logprobs(self, output: ModelRunnerOutput) -> LogprobsLists | None:
        """Each value depends only on the sampled token, which the next IDs follow in rank."""
        counts = [self._sequences[request_id].logprob_count for request_id in output.req_ids]
        if counts.count(None) == len(counts):
            return None
        sampled_ids = torch.tensor([ids or [0] for ids in output.sampled_token_ids])
        ranks = torch.tensor([0, *range(max(count or 0 for count in counts))])
        token_ids = torch.where(ranks > 0, (sampled_ids + ranks) % WORD_COUNT, sampled_ids)
        logprobs = -(ranks + 1 + sampled_ids / WORD_COUNT)
        sampled_ranks = torch.ones(len(counts), dtype=torch.int32)
        return LogprobsLists(token_ids.numpy(), logprobs.numpy(), sampled_ranks.numpy())

    def _list_scheduled(self, scheduler_output: SchedulerOutput) -> list[tuple[str, int, int]]:
        """Return the ID, computed tokens and output tokens of each request in the step."""
        known = scheduler_output.scheduled_cached_reqs
        rows = list(
            zip(known.req_ids, known.num_computed_tokens, known.num_output_tokens, strict=True)
        )
        for request in scheduler_output.scheduled_new_reqs:
            prompt_ids = request.prompt_token_ids
            reply_ids = find_scripted_reply(prompt_ids)
            self._sequences[request.req_id] = _Sequence(
                len(prompt_ids), reply_ids, request.sampling_params.logprobs
            )
            output_tokens = len(request.prefill_token_ids or prompt_ids) - len(prompt_ids)
            rows.append((request.req_id, request.num_computed_tokens, output_tokens))
        return rows

    def _find_step_start(self, continues_batch: bool) -> float:
        previous_end, now = self._step.ends_at, time.monotonic()
        if not continues_batch:
            return max(previous_end, now)
        started_at = max(previous_end, now - MAX_LATENESS_S)
        self._lag_s += started_at - previous_end
        if self._lag_s > LAG_WARNING_S:
            logger.warning("the worker is a further %.1f s behind the cost model", self._lag_s)
            self._lag_s = 0.0
        return started_at
