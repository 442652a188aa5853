"""What a shard reports about itself for metrics, the dashboard and workload recordings.

None of it is durable, and none of it contains prompt or output text.
"""

import heapq
import math
from bisect import bisect_left
from collections.abc import Callable, Iterable
from operator import attrgetter
from typing import Any, Literal, Self, TypeVar

import msgspec

from plas.protocol.base import Message, Reply
from plas.protocol.engines import EngineSpec, EngineStatus
from plas.protocol.tiers import TierKind, TierTotals

# All windows are in wall seconds.
LOAD_WINDOW_S = 15
"""For the utilization, and for the rejections that make a shard count as overloaded."""
TENANT_WINDOW_S = 60
SLOWDOWN_WINDOW_S = 300
ENGINE_WINDOW_S = 300
REJECTION_WINDOW_S = 1800

CALL_COUNT_BOUNDS = (5, 20, 99)
CALL_COUNT_LABELS = ("1-5", "6-20", "21-99", "100+")
"""Programs are grouped by their number of calls. The last group has no upper bound."""
SLOWDOWN_RESOLUTION = 1.02
MAX_PROGRAM_ROWS = 50
MAX_TRACKED_TENANTS = 1024
"""Clients choose their tenants if authentication is off, so each table of tenants has a limit."""
OTHER_TENANTS = ""
"""The key under which a table sums the tenants beyond `MAX_TRACKED_TENANTS`."""
BATCH_REASON = "batch_capacity"
"""The reason of each rejection of a batch program for load."""
SERVER_FAILURE_PREFIX = "the server failed: "
"""Starts the cause of an attempt that counts as an error of its engine even if it is `aborted`."""
LAYOUT_PROBLEM = (
    "the changed cells or `shard_count` of its file take effect only with `plas resize`"
)

ShardState = Literal["serving", "overloaded", "no_engines", "store_unavailable"]

T = TypeVar("T")


def get_tenant_entry(entries: dict[str, T], tenant: str, create_entry: Callable[[], T]) -> T:
    """Return the entry of `tenant`, or that of `OTHER_TENANTS` if `entries` is at its limit."""
    entry = entries.get(tenant)
    if entry is None:
        key = tenant if len(entries) < MAX_TRACKED_TENANTS else OTHER_TENANTS
        entry = entries.setdefault(key, create_entry())
    return entry


def round_slowdown(slowdown: float) -> float:
    """Round `slowdown` to a power of `SLOWDOWN_RESOLUTION`, so that equal values can be counted."""
    return float(SLOWDOWN_RESOLUTION ** round(math.log(slowdown, SLOWDOWN_RESOLUTION)))


def is_quota(reason: str) -> bool:
    """Return whether a rejection enforces a tenant's configured limit, whatever the load."""
    return reason.startswith("tenant_") and reason.endswith("_limit")


def is_overload(reason: str) -> bool:
    """Return whether a rejection shows that the fleet lacks capacity for interactive programs."""
    return reason != BATCH_REASON and not is_quota(reason)


class Histogram(msgspec.Struct, array_like=True, gc=False):
    bounds: tuple[float, ...]
    counts: list[int]
    """Not cumulative. The last count is of the values above all `bounds`."""
    total: float = 0.0

    @classmethod
    def create(cls, bounds: tuple[float, ...]) -> Self:
        return cls(bounds, [0] * (len(bounds) + 1))

    def observe(self, value: float) -> None:
        self.counts[bisect_left(self.bounds, value)] += 1
        self.total += value


class Histograms(msgspec.Struct, gc=False):
    """Distributions since the shard's last takeover, without batch programs, in wall seconds."""

    queue_wait: Histogram
    time_to_first_token: Histogram
    call_latency: Histogram
    commit_latency: Histogram
    program_slowdowns: list[Histogram]
    """One for each of `CALL_COUNT_LABELS`."""


class StoreStatus(msgspec.Struct, gc=False):
    """The disk and the replication of a cell's store. None means unknown or not applicable."""

    size_bytes: int | None = None
    disk_free_bytes: int | None = None
    disk_total_bytes: int | None = None
    standby_count: int | None = None
    synchronous_standby_count: int | None = None
    replication_lag_bytes: int | None = None
    unready_member_count: int | None = None
    """Members of the replicated store that could not take part in a failover now."""
    node_problems: dict[str, str] = {}
    """By member, or by "" for the SQLite server, each `ConfigStatus.problem` that is set."""
    member_versions: dict[str, int] = {}
    """The protocol version of each member that the primary hears. Version 5 reports none."""


class ConfigStatus(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """How a process differs from its configuration file. An empty text means no difference."""

    problem: str = ""
    """Why it has rejected or ignores the file, or a part of it."""
    pending_change: str = ""
    """The changes that wait for its restart."""


class FailureSummary(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The exceptions that one process has contained in one kind of unit since its start."""

    unit: str
    count: int
    last_cause: str
    """The exception's type and source line. Its message is omitted, since it can quote a prompt."""


class EngineStats(msgspec.Struct, array_like=True, gc=False):
    spec: EngineSpec
    status: EngineStatus | None
    state: Literal["serving", "draining", "unresponsive", "wrong_model"] = "serving"
    attempt_count: int = 0
    """Those of all shards that share the engine."""


class EngineTotals(msgspec.Struct, array_like=True, gc=False):
    """The attempts of one shard that have ended on an engine."""

    completed_count: int = 0
    decode_tokens: int = 0
    running_s: float = 0.0
    """This and `decode_tokens` are of the completed attempts. It is in model seconds."""
    error_count: int = 0
    last_error: tuple[float, str] = (0.0, "")
    """Its Unix time and kind. A server's message is omitted, since it can quote a prompt."""

    def add(self, other: Self) -> None:
        self.completed_count += other.completed_count
        self.decode_tokens += other.decode_tokens
        self.running_s += other.running_s
        if other.error_count:
            self.error_count += other.error_count
            self.last_error = max(self.last_error, other.last_error)


class HostStats(msgspec.Struct, array_like=True, gc=False):
    name: str
    incarnation: int
    engine_names: list[str]
    """The host's engines in the shard that can serve now."""
    unresponsive_engine_count: int = 0


class TenantStats(msgspec.Struct, gc=False):
    """A tenant's current load, and its totals over the last `TENANT_WINDOW_S`."""

    live_program_count: int = 0
    running_call_count: int = 0
    waiting_call_count: int = 0
    service_us: int = 0
    admitted_program_count: int = 0
    batch_service_us: int = 0
    queued_program_count: int = 0
    """Its batch programs that wait for admission."""
    prompt_tokens: int = 0
    output_tokens: int = 0

    def add(self, other: Self) -> None:
        self.live_program_count += other.live_program_count
        self.running_call_count += other.running_call_count
        self.waiting_call_count += other.waiting_call_count
        self.service_us += other.service_us
        self.admitted_program_count += other.admitted_program_count
        self.batch_service_us += other.batch_service_us
        self.queued_program_count += other.queued_program_count
        self.prompt_tokens += other.prompt_tokens
        self.output_tokens += other.output_tokens


class TenantRejections(msgspec.Struct, gc=False):
    program_count: int = 0
    """Counts a program at its first rejection only."""
    request_counts: dict[str, int] = {}
    """Rejected requests by reason, retries included."""
    last_unix_s: float = 0.0
    """The time of the latest one."""
    batch_program_count: int = 0
    """The part of `program_count` in the batch class."""

    def add(self, other: Self) -> None:
        self.program_count += other.program_count
        self.batch_program_count += other.batch_program_count
        self.last_unix_s = max(self.last_unix_s, other.last_unix_s)
        for reason, count in other.request_counts.items():
            self.request_counts[reason] = self.request_counts.get(reason, 0) + count


class RejectionCursor(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """The epoch and the time of the last `RejectionReport` that a gateway has of a shard."""

    epoch: int = 0
    unix_s: float = 0.0


class FirstRejection(msgspec.Struct, array_like=True, gc=False):
    """A program's first rejection by one owner of its shard."""

    unix_s: float
    tenant: str
    program_hash: int
    is_batch: bool = False


class RejectionReport(msgspec.Struct, gc=False):
    """The rejections of the last `REJECTION_WINDOW_S`, from a `RejectionCursor` to `unix_s`."""

    unix_s: float
    first_rejections: list[FirstRejection]
    intervals: list[tuple[float, dict[str, TenantRejections]]]
    """The start of each interval that has changed, and all of its rejected requests by tenant."""
    missing_before_unix_s: float
    """Earlier rejections can be missing, because they were too many."""


class ProgramRejections(msgspec.Struct, array_like=True, gc=False):
    """The rejections of a program that is not admitted yet. Times are model seconds."""

    first_rejected_at: float
    is_partial: bool
    """Whether another owner or shard can have rejected the program before."""
    rejection_count: int = 0
    reason: str = ""
    model: str = ""
    """Like `reason`, that of the latest rejection."""


class ProgramRow(msgspec.Struct, gc=False):
    """Times are model seconds."""

    tenant: str
    program_id: str
    models: tuple[str, ...]
    state: Literal["awaiting admission", "in shard", "on engine", "idle", "ended"]
    call_count: int
    service_us: int
    elapsed_s: float
    slowdown: float
    wait_s: float
    """The longest time for which one of its waiting calls has had no output, or no admission."""
    is_batch: bool = False


class ProgramOrder(msgspec.Struct, array_like=True, frozen=True, gc=False):
    column: str
    """A field of `ProgramRow`."""
    is_descending: bool

    def select(self, items: Iterable[T], get_value: Callable[[T], Any]) -> list[T]:
        select_first = heapq.nlargest if self.is_descending else heapq.nsmallest
        return select_first(MAX_PROGRAM_ROWS, items, key=get_value)

    def select_rows(self, rows: Iterable[ProgramRow]) -> list[ProgramRow]:
        return self.select(rows, attrgetter(self.column))


class ProgramQuery(msgspec.Struct, array_like=True, frozen=True, gc=False):
    order: ProgramOrder
    waiting_order: ProgramOrder
    model: str = ""
    """Empty for all models."""
    is_batch: bool = False


class ProgramRankings(msgspec.Struct, gc=False):
    rows: list[ProgramRow]
    """The first in `ProgramQuery.order` of the live programs, and of the slowest that have left
    memory within `SLOWDOWN_WINDOW_S`."""
    waiting_rows: list[ProgramRow]
    waiting_count: int
    """The programs with a `wait_s`. `waiting_rows` has the first of each service class."""


class BatchLoad(msgspec.Struct, gc=False):
    """The batch programs of a shard, or of several."""

    queued_program_count: int = 0
    """New programs that wait for admission."""
    live_program_count: int = 0
    open_call_count: int = 0
    service_rate: float = 0.0
    """Their part of `ShardLoad.service_rate`."""

    @classmethod
    def sum_loads(cls, loads: Iterable["BatchLoad"]) -> Self:
        return cls(*map(sum, zip(*map(msgspec.structs.astuple, loads), strict=True)))


class ShardLoad(msgspec.Struct, gc=False):
    """Whether a shard can serve now, and how much of its capacity is in use."""

    state: ShardState = "serving"
    overload_reason: str | None = None
    """The most frequent reason of recent rejections that no tenant's own limit caused."""
    capacity: float = 0.0
    """Seconds of service per wall second that the serving engines can give."""
    mean_capacity: float = 0.0
    """The mean of `capacity` over the last `LOAD_WINDOW_S`."""
    service_rate: float = 0.0
    """Seconds of service per wall second in that time. It exceeds `mean_capacity` if the shard uses
    more than its fraction of a shared engine."""
    desired_engine_count: float = 0.0
    batch: BatchLoad = msgspec.field(default_factory=BatchLoad)
    history_s: float = math.inf
    """Wall seconds since the last takeover or resize. A longer window lacks data."""
    rejection_counts: dict[str, int] = {}
    """Rejected requests by reason since the last takeover, retries included."""
    rejected_program_count: int = 0
    """Programs that were rejected at least once since the last takeover."""
    rejections: RejectionReport | None = None
    hosts: list[HostStats] = []
    store: StoreStatus | None = None
    store_age_s: float = 0.0
    """Wall seconds since the last successful read of the store's status began."""
    missing_engine_counts: dict[str, int] = {}
    """By host, the engines of the whole cell that should serve, and do not."""
    missing_server_urls: dict[str, list[str]] = {}
    """By host, the servers of those engines. A lost host has no entry."""
    departed_nodes: list[str] = []
    """The nodes of the cell that have left so recently that they can be restarting."""
    node_versions: list[int] = []
    """Each `Versions.max_version` among the owner and its peers."""
    outdated_nodes: list[tuple[str, int]] = []
    """The peers whose `Versions.max_version` is below the owner's, with that version."""
    missing_node_counts: dict[str, int] = {}
    """By role, the cell's configured schedulers and gateways that have stopped."""
    tiers: dict[TierKind, TierTotals] = {}
    """Of the serving engines."""
    failures: dict[str, list[FailureSummary]] = {}
    """By node: the owner and its peers."""
    node_problems: list[tuple[str, str]] = []
    """Each running node of the cell that is not healthy, and why."""
    pending_changes: list[tuple[str, str]] = []
    """Each node of the cell that has a `ConfigStatus.pending_change`, and that text."""


class ShardActivity(msgspec.Struct, gc=False):
    """The statistics that take a pass over a shard's live programs."""

    tenants: dict[str, TenantStats]
    rejected_tenants: list[str]
    """Those with a rejection in the last `REJECTION_WINDOW_S`."""
    slowdown_counts: list[dict[float, int]]
    """For each of `CALL_COUNT_LABELS`, the number of programs with each rounded slowdown, among
    the programs that have an open call or completed one within `SLOWDOWN_WINDOW_S`."""
    unadmitted_program_count: int
    """Programs that were rejected for load within `SLOWDOWN_WINDOW_S`, and not admitted since."""
    engines: dict[str, EngineTotals] = {}
    """By name, over the last `ENGINE_WINDOW_S`."""


class RecordedCall(msgspec.Struct, gc=False):
    """The shape of a completed call. Times are model seconds on the scheduler's clock."""

    tenant: str
    program_id: str
    call_id: str
    index: int
    """Counts the program's calls from 1."""
    parent: str | None
    depends_on: tuple[str, ...]
    submitted_at: float
    """For the first call of a program that was rejected, the time of the first rejection."""
    completed_at: float
    prompt_tokens: int
    output_tokens: int
    leading_segments: bytes
    """The hashes and lengths of the prompt's first messages, which reveal shared prefixes."""
    model: str = ""
    cached_tokens: int = 0
    is_batch: bool = False


class RecordedCalls(msgspec.Struct, gc=False):
    calls: list[RecordedCall]
    next_offset: int
    """The offset to request next. Offsets count the calls that one owner has completed."""
    dropped_call_count: int
    """Calls after the requested offset that no longer are in the shard's buffer."""


class GetStats(Message):
    """Ask for a `ShardStats`."""

    request_id: int
    shard: int
    include_engines: bool = False
    include_activity: bool = False
    prompt_tokens: int | None = None
    """The prompt size for which `worst_case_bound_s` holds. None means the context limit."""
    recording_offset: int | None = None
    """If set, the shard records completed calls, and returns those from this offset on."""
    rejection_cursor: RejectionCursor | None = None
    """If set, the reply has the rejections from this position on."""
    program_query: ProgramQuery | None = None


class ShardStats(Reply):
    shard: int
    epoch: int
    owner: str
    engine_count: int
    """Engines that can serve now."""
    live_program_count: int
    waiting_call_count: int
    running_call_count: int
    waiter_count: int
    worst_case_bound_s: float
    counters: dict[str, int]
    """Totals since this owner acquired the shard. The keys are the fields of `Counters`."""
    engines: list[EngineStats] = []
    load: ShardLoad = msgspec.field(default_factory=ShardLoad)
    histograms: Histograms | None = None
    activity: ShardActivity | None = None
    recorded_calls: RecordedCalls | None = None
    model: str = ""
    """The only model that these statistics cover, or empty if they cover several or none."""
    context_tokens: int = 0
    """The longest context that an engine of the shard and `Limits.context_tokens` allow."""
    variants: list[str] = []
    """The further names that the fleet's servers of `model` list."""
    pools: list["ShardStats"] = []
    """If the shard serves several models, the same statistics for each of them.

    Calls and engines count in their own model, and a program in that of its first call.
    """
    programs: ProgramRankings | None = None
    """The answer to `GetStats.program_query`. The items of `pools` have none."""

    def list_pools(self) -> list["ShardStats"]:
        """Return the statistics of each model that the shard serves."""
        return self.pools or [self]


class Counters(msgspec.Struct, gc=False):
    programs_admitted: int = 0
    programs_rejected: int = 0
    calls_admitted: int = 0
    calls_completed: int = 0
    calls_cancelled: int = 0
    calls_failed: int = 0
    calls_promoted: int = 0
    attempts_started: int = 0
    attempts_adopted: int = 0
    attempts_lost: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    prefill_tokens: int = 0
    decode_tokens: int = 0
    service_us: int = 0
    commits: int = 0
    batch_programs_admitted: int = 0
    batch_programs_rejected: int = 0
    batch_calls_completed: int = 0
    batch_service_us: int = 0
