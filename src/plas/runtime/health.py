"""The fleet's health verdict, which `plas status` and the dashboard's header share."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

MAX_LISTED_HOSTS = 10
MAX_STORE_STATUS_AGE_S = 10.0
"""An older reading of a store's members counts as unknown."""
STATE_DESCRIPTIONS = {
    "serving": "serving",
    "resizing": "joining or leaving",
    "overloaded": "overloaded",
    "no_engines": "no engine can serve",
    "store_unavailable": "store unavailable",
    "unreachable": "no owner answers",
}
"""A shard's states, from the best to the worst."""
UNAVAILABLE_STATES = ("no_engines", "store_unavailable", "unreachable")

Status = dict[str, Any]
"""The reply of `GET /v1/cluster`."""


class Problem(msgspec.Struct):
    summary: str
    description: str
    """A longer form, with the remedy or the affected hosts."""
    stops_calls: bool = False


def iterate_problems(status: Status) -> Iterator[Problem]:
    """The problems that stop calls come first."""
    if count := status["unavailable_shard_count"]:
        yield Problem(_summarize_outage(status), f"{count} of the shards cannot serve", True)
    for model in list_served_models(status):
        is_known = status["engine_count"] and not status.get("unreachable_shard_count")
        if is_known and not model["engine_count"]:
            description = (
                f"no engine serves the model {model['name']!r}; add one, or retire the model"
            )
            yield Problem(f"No engine can serve model {model['name']}", description, True)
    if status.get("missing_engine_count"):
        yield _describe_missing_engines(status)
    for cell, counts in status.get("missing_nodes", {}).items():
        for role, count in counts.items():
            yield Problem(
                f"{count} {role}{'s' * (count > 1)} missing{_name_cells(status, [cell])}",
                f"{count} of the {role}s of cell {cell} should run, and do not; start them, or "
                f"remove them from `{role}s` and reload the schedulers",
            )
    for store in status.get("replicated_stores", ()):
        cell, count = store["cell"], store["unready_member_count"]
        if count is None or store["age_s"] > MAX_STORE_STATUS_AGE_S:
            yield Problem(
                f"The store's state is unknown{_name_cells(status, [cell])}",
                f"the state of the store of cell {cell} is unknown",
            )
        elif count:
            yield Problem(
                f"A store member is not ready for a failover{_name_cells(status, [cell])}",
                f"{count} of the store members of cell {cell} cannot take part in a failover; "
                "stop no other member",
            )
    for description in describe_node_reports(status.get("node_problems", ())):
        yield Problem(f"Not healthy: {description.partition(': ')[0]}", description)


def describe_node_reports(reports: Iterable[dict[str, Any]]) -> Iterator[str]:
    """Yield one line for each text, since all nodes can have read the same file."""
    nodes_by_text = defaultdict(list)
    for report in reports:
        nodes_by_text[report["description"]].append("{node} of cell {cell}".format_map(report))
    for text, nodes in nodes_by_text.items():
        remainder = f" and {count} more" if (count := len(nodes[MAX_LISTED_HOSTS:])) else ""
        yield f"{', '.join(nodes[:MAX_LISTED_HOSTS])}{remainder}: {text}"


def list_served_models(status: Status) -> list[dict[str, Any]]:
    return [model for model in status["models"] if not model["is_retired"]]


def _summarize_outage(status: Status) -> str:
    shards = [shard for shard in status["shards"] if shard["state"] != "resizing"]
    failed = [shard for shard in shards if shard["state"] in UNAVAILABLE_STATES]
    causes = ", ".join(dict.fromkeys(STATE_DESCRIPTIONS[shard["state"]] for shard in failed))
    location = _name_cells(status, sorted({shard["cell"] for shard in failed}))
    return f"{len(failed)} of {len(shards)} shards unavailable: {causes}{location}"


def _describe_missing_engines(status: Status) -> Problem:
    count, urls_by_host = status["missing_engine_count"], status["missing_servers"]
    hosts = Counter[str](status["missing_engines"]).most_common(MAX_LISTED_HOSTS)
    details = ", ".join(
        f"{' '.join(urls_by_host.get(name, ())) or host_count} on {name}"
        for name, host_count in hosts
    )
    # The engines of an unavailable shard are neither serving nor missing.
    total = "" if status["unavailable_shard_count"] else f" of {count + status['engine_count']:,}"
    return Problem(
        f"{count:,}{total} engines missing",
        f"{count} of the engines should serve, and do not{details and f': {details}'}",
    )


def _name_cells(status: Status, cells: list[int]) -> str:
    if status["cell_count"] == 1:
        return ""
    return f" in cell{'s' * (len(cells) > 1)} {', '.join(map(str, cells))}"
