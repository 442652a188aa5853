"""What a shard requires of the scheduling policy of one model: admission and placement.

The shard owns durability, accounting and failure handling. A policy keeps only soft state, which
it rebuilds from `add_engine`, `add_program`, `adopt_call` and `enqueue_call` after a takeover.
Its measurements come back through `restore_state`. Times are model seconds.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Literal, NamedTuple, Protocol

from plas.policy.views import EngineHandle, OpenCall, PoolMember, Program
from plas.protocol.engines import EngineCommand, EngineStatus, Finished
from plas.protocol.priority import BACKGROUND_PRIORITY, Priority
from plas.protocol.settings import Limits, PolicySettings, TenantSettings

RejectionReason = Literal[
    "backlog",  # The queued work takes too long to drain.
    "active_programs",  # The shard is near or at `Limits.active_programs_per_engine`.
    "tenant_share",  # The fleet is overloaded, and the tenant is above its weighted share.
    "batch_capacity",  # Batch programs fill the capacity that interactive ones leave.
    "tenant_program_limit",
    "tenant_token_limit",
]


class Rejection(NamedTuple):
    reason: RejectionReason
    retry_after_s: float


class Dispatcher(Protocol):
    """The shard, as its policy sees it. Neither method calls back into the policy."""

    def start_attempt(
        self,
        call: OpenCall,
        engine: EngineHandle,
        now: float,
        prefill_us: int = 0,
        priority: Priority = BACKGROUND_PRIORITY,
    ) -> None:
        """Bind a queued call to `engine`. `prefill_us` is its expected cold prefill cost."""

    def send_command(self, engine: EngineHandle, command: EngineCommand) -> None: ...


class Policy(Protocol):
    def add_engine(self, engine: EngineHandle, now: float) -> None: ...

    def remove_engine(self, engine: EngineHandle, now: float) -> None:
        """Stop using `engine`. `release_call` still follows for each call bound to it."""

    def update_engine(self, engine: EngineHandle, status: EngineStatus, now: float) -> None: ...

    def update_shares(self, engines: Iterable[EngineHandle], now: float) -> None:
        """The `share` of each of `engines` has changed."""

    def claim_slots(self, now: float) -> tuple[float, float]:
        """Return the interactive and the batch slots by which shared engines are divided."""

    def check_admission(
        self,
        tenant: str,
        is_retry: bool,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> Rejection | None:
        """Return None to accept a new program. `is_retry` says that it was rejected before.

        The shard polls for waiting batch programs, so a check with `is_batch` changes no state.
        `call` is its first call in this model. Without it, every engine counts as eligible.
        """

    def record_admission(self, tenant: str, is_retry: bool, is_batch: bool = False) -> None:
        """Every model that the new program is expected to use has accepted it."""

    def check_call(
        self,
        member: PoolMember,
        prompt_tokens: int,
        now: float,
        is_batch: bool = False,
        call: OpenCall | None = None,
    ) -> float | None:
        """Return None to admit a further call of an admitted program, or else the retry delay.

        `prompt_tokens` lacks the outputs of the calls that the call extends and that are not final.
        Without `call`, every engine counts as eligible.
        """

    def set_tenants(self, tenants: Mapping[str, TenantSettings]) -> None:
        """Replace all tenants' weights. The shard itself enforces their limits."""

    def apply_limits(self) -> None:
        """A reload has set the fields of the `Limits` with which the policy was created."""

    def add_program(self, program: Program, member: PoolMember, now: float) -> None:
        """The program has its first call in this model, was taken over, or returns from idle."""

    def remove_program(self, program: Program, member: PoolMember, now: float) -> None:
        """The program finished or went idle. It has no queued or bound call."""

    def reserve_slots(self, call: OpenCall) -> None:
        """The shard holds the runnable call during a burst, and admission must count it."""

    def cancel_reservation(self, call: OpenCall) -> None:
        """The shard no longer holds the call. It need not have a reservation."""

    def enqueue_call(self, call: OpenCall, now: float) -> None:
        """The call is runnable. The policy calls `start_attempt` for it, now or later."""

    def adopt_call(self, call: OpenCall, engine: EngineHandle, now: float) -> None:
        """The call was bound by an earlier owner. `engine` can be draining, and so removed."""

    def release_call(
        self, call: OpenCall, engine: EngineHandle | None, report: Finished | None, now: float
    ) -> None:
        """The call left the queue (`engine` is None) or its attempt on `engine` ended.

        `report` is None if the engine was lost. The program's totals already include it.
        """

    def schedule(self, now: float) -> None:
        """Called after each group of events, and at least once per heartbeat interval."""

    def get_worst_case_bound_s(self, prompt_tokens: int | None = None) -> float:
        """Return the proved progress bound for calls of at most `prompt_tokens`, or of any size."""

    def save_state(self) -> bytes:
        """Return the policy's measurements. The shard logs them every few seconds."""

    def restore_state(self, state: bytes, now: float) -> None:
        """Take the last `save_state` of an earlier owner, before any program or engine is added."""

    def get_desired_engine_count(self) -> float:
        """Return how many engines like the present ones the recent demand needs."""

    def add_demand(self, engine_count: float) -> None:
        """A resize has moved the demand of `engine_count` engines here, or away if it is negative.

        A shard without slots gets a call with 0, because its demand needs no measurement.
        """


PolicyFactory = Callable[[PolicySettings, Limits, Dispatcher], Policy]
