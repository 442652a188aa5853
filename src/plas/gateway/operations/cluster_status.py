"""`GET /v1/cluster`: the fleet's bounds and layout, and what can serve now."""

from collections import Counter

import msgspec
from msgspec.structs import asdict, replace

from plas.gateway.context import Gateway
from plas.gateway.http.exchange import Exchange
from plas.gateway.operations.collection import (
    QueryCoalescer,
    StatsByShard,
    collect_stats,
    parse_cell,
)
from plas.gateway.operations.failures import NodeFailures, merge_failures
from plas.gateway.operations.node_reports import (
    NodeReport,
    merge_node_problems,
    merge_pending_changes,
)
from plas.gateway.operations.redundancy import (
    StoreRedundancy,
    list_store_redundancy,
    merge_missing_engines,
    merge_missing_servers,
)
from plas.gateway.operations.shard_states import (
    ObservedShard,
    ObservedState,
    count_serving_engines,
    list_answers,
    observe_shards,
)
from plas.gateway.operations.tiers import TierStatus, summarize_tiers
from plas.protocol.models import ModelEntry, ModelTable
from plas.protocol.slots import CellEntry, SlotMap
from plas.protocol.statistics import LAYOUT_PROBLEM, BatchLoad, GetStats, ShardStats
from plas.protocol.tiers import TierKind
from plas.runtime.health import UNAVAILABLE_STATES

MAX_PROMPT_TOKENS = 2**31 - 1


class CellStatus(msgspec.Struct):
    gateways: list[str]
    shard_count: int
    """0 for a cell that a resize has removed."""


class ModelStatus(msgspec.Struct):
    name: str
    aliases: tuple[str, ...]
    accepts_any_name: bool
    is_retired: bool
    engine_count: int
    """Its engines that can serve now."""
    running_call_count: int
    waiting_call_count: int
    tiers: dict[TierKind, TierStatus]
    worst_case_bound_s: float | None
    """The progress bound of calls for this model. That of the cluster is the highest of these."""


class ShardStatus(msgspec.Struct):
    """`owner` is null, and the counts are 0, if the shard did not answer."""

    cell: int
    shard: int
    state: ObservedState
    owner: str | None = None
    epoch: int = 0
    engine_count: int = 0
    live_program_count: int = 0
    waiting_call_count: int = 0
    running_call_count: int = 0
    waiter_count: int = 0
    """Requests that wait for a call or a result."""


class ClusterStatus(msgspec.Struct, kw_only=True):
    """Counts cover the requested cells' shards that answered."""

    tenant: str
    auth_enabled: bool
    policy: str
    time_scale: float
    promotion_threshold_s: float
    progress_bound_s: float
    worst_case_bound_s: float | None
    grant_us: int
    slot_map: SlotMap | None
    """Tells the SDK the cell of each program. It is null until a resize."""
    is_resizing: bool
    fleet_version: int
    """The protocol version whose formats the fleet writes."""
    node_versions: list[int]
    """The highest ones of the gateways, engine hosts and shard owners. One above `fleet_version`
    belongs to an upgrade that is not finalized."""
    cell_count: int
    shard_count: int
    """Of the cell that has the most."""
    cells: list[CellStatus]
    fleet_tag: str = ""
    """By this, the SDK recognizes the gateways of `cells` as those of this fleet."""
    models: list[ModelStatus]
    """Empty until the configuration or the first engine has named a model."""
    unavailable_shard_count: int
    """Shards that did not answer, have no engine that can serve, or cannot commit."""
    unreachable_shard_count: int
    """Those that did not answer. Unless this is 0, the other counts are lower bounds."""
    engine_count: int
    """Engines that can serve now."""
    missing_engine_count: int
    """Engines whose server is down, or whose host was lost in the last 30 minutes."""
    replicated_stores: list[StoreRedundancy]
    live_program_count: int
    waiting_call_count: int
    running_call_count: int
    waiter_count: int
    batch: BatchLoad
    """The counts above include the admitted ones of these programs."""
    shards: list[ShardStatus]
    """For operators only, like the following fields."""
    missing_engines: dict[str, int]
    """The counts by engine host."""
    missing_servers: dict[str, list[str]]
    """By responsive engine host, the URLs of its servers that do not serve."""
    departed_nodes: list[str]
    """The nodes that have left so recently that they can be restarting."""
    missing_nodes: dict[int, dict[str, int]]
    """By cell and role, the counts of crashed nodes, or of listed ones that have stopped."""
    node_problems: list[NodeReport]
    """The running nodes that are not healthy, such as those that have rejected their file."""
    pending_changes: list[NodeReport]
    """The nodes whose file has changes that need a restart."""
    contained_failures: list[NodeFailures]
    """The exceptions that each node has survived since its start."""
    counters: dict[str, int]
    """Sums of each shard's totals since its last takeover."""


def build_shard_status(observed: ObservedShard) -> ShardStatus:
    cell, shard, state, stats = observed
    copied_fields = ShardStatus.__struct_fields__[3:] if stats else ()
    values = (getattr(stats, name) for name in copied_fields)
    return ShardStatus(cell, shard, state, *values)


def hide_internal_addresses(slot_map: SlotMap) -> SlotMap:
    cells = {index: replace(cell, schedulers=[]) for index, cell in slot_map.cells.items()}
    return replace(slot_map, cells=cells, resize=None, model_table=ModelTable())


def build_model_status(
    model: ModelEntry, answers: list[ShardStats], time_scale: float
) -> ModelStatus:
    pools = [pool for stats in answers for pool in stats.list_pools() if pool.model == model.name]
    return ModelStatus(
        **asdict(model),
        engine_count=count_serving_engines(pools),
        running_call_count=sum(pool.running_call_count for pool in pools),
        waiting_call_count=sum(pool.waiting_call_count for pool in pools),
        tiers=summarize_tiers(pools, time_scale),
        worst_case_bound_s=max((pool.worst_case_bound_s for pool in pools), default=None),
    )


def build_cluster_status(
    gateway: Gateway, stats_by_shard: StatsByShard, tenant: str, is_operator: bool
) -> ClusterStatus:
    config, slot_map = gateway.config, gateway.owners.slot_map
    observed_shards = observe_shards(slot_map, stats_by_shard)
    shards = list(map(build_shard_status, observed_shards))
    answers = list_answers(observed_shards)
    cells = [slot_map.cells.get(cell, CellEntry(0)) for cell in range(max(slot_map.cells) + 1)]
    has_changed = slot_map.assignment != config.build_initial_map().assignment
    missing_engines = merge_missing_engines(answers)
    departed_nodes = {node for stats in answers for node in stats.load.departed_nodes}
    missing_nodes = {
        shard.cell: counts
        for shard in observed_shards
        if shard.stats and (counts := shard.stats.load.missing_node_counts)
    }
    node_problems = merge_node_problems(observed_shards, slot_map.get_fleet_version())
    if slot_map.resize is not None:  # A scheduler's report can be from just before its start.
        node_problems = [item for item in node_problems if item.description != LAYOUT_PROBLEM]
    counters: Counter[str] = Counter()
    for stats in answers:
        counters.update(stats.counters)
    return ClusterStatus(
        tenant=tenant,
        auth_enabled=bool(config.auth.api_keys),
        policy=config.policy.name,
        time_scale=config.time_scale,
        promotion_threshold_s=config.policy.promotion_threshold_s,
        progress_bound_s=config.policy.get_progress_bound_s(),
        worst_case_bound_s=max((stats.worst_case_bound_s for stats in answers), default=None),
        grant_us=config.policy.grant_us,
        slot_map=hide_internal_addresses(slot_map) if has_changed else None,
        is_resizing=slot_map.resize is not None,
        fleet_version=slot_map.get_fleet_version(),
        node_versions=sorted({v for stats in answers for v in stats.load.node_versions}),
        cell_count=len(slot_map.cells),
        shard_count=max(cell.shard_count for cell in cells),
        cells=[CellStatus(cell.gateways, cell.shard_count) for cell in cells],
        fleet_tag=gateway.fleet_tag,
        models=[
            build_model_status(model, answers, config.time_scale)
            for model in slot_map.model_table.models
            if model.name
        ],
        unavailable_shard_count=sum(shard.state in UNAVAILABLE_STATES for shard in shards),
        unreachable_shard_count=sum(shard.state == "unreachable" for shard in shards),
        engine_count=count_serving_engines(answers),
        missing_engine_count=missing_engines.total(),
        replicated_stores=list_store_redundancy(stats_by_shard),
        live_program_count=sum(shard.live_program_count for shard in shards),
        waiting_call_count=sum(shard.waiting_call_count for shard in shards),
        running_call_count=sum(shard.running_call_count for shard in shards),
        waiter_count=sum(shard.waiter_count for shard in shards),
        batch=BatchLoad.sum_loads(stats.load.batch for stats in answers),
        shards=shards if is_operator else [],
        missing_engines=dict(missing_engines) if is_operator else {},
        missing_servers=merge_missing_servers(answers) if is_operator else {},
        missing_nodes=missing_nodes if is_operator else {},
        departed_nodes=sorted(departed_nodes) if is_operator else [],
        node_problems=node_problems if is_operator else [],
        pending_changes=merge_pending_changes(observed_shards) if is_operator else [],
        contained_failures=merge_failures(observed_shards) if is_operator else [],
        counters=dict(counters) if is_operator else {},
    )


class ClusterStatusApi:
    def __init__(self, gateway: Gateway) -> None:
        self._gateway = gateway
        # Queries with `prompt_tokens` have unlimited keys, so they queue apart from the others.
        self._plain_queries = QueryCoalescer(self._collect_stats)
        self._bound_queries = QueryCoalescer(self._collect_stats)

    async def get_cluster(self, exchange: Exchange) -> None:
        gateway = self._gateway
        tenant, is_operator = gateway.authenticator.identify_caller(exchange)
        prompt_tokens = exchange.get_integer_query("prompt_tokens", 0, 1, MAX_PROMPT_TOKENS)
        queries = self._bound_queries if prompt_tokens else self._plain_queries
        prompt_tokens = min(prompt_tokens, gateway.config.limits.context_tokens)
        stats_by_shard = await queries.fetch_result((parse_cell(gateway, exchange), prompt_tokens))
        status = build_cluster_status(gateway, stats_by_shard, tenant, is_operator)
        exchange.respond(200, msgspec.json.encode(status))

    async def _collect_stats(self, query: tuple[int | None, int]) -> StatsByShard:
        cell, prompt_tokens = query
        request = GetStats(0, 0, prompt_tokens=prompt_tokens or None)
        return await collect_stats(self._gateway, cell, request)
