"""The committed description of each protocol version, and the rules between two of them."""

import re
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

DIRECTORY = Path(__file__).parent
COMMAND = "python -m tests.formats"
GATES = {
    "protocol.AbandonCall.07": "gateway/owners.py",
    "protocol.Error.01|'internal_error'": "scheduler/server/messages.py",
    "protocol.FromScheduler|protocol.Probe": "scheduler/server/driver.py",
    "protocol.Probe": "scheduler/server/driver.py",
    "protocol.Resize.07": "admin/claims.py",
    "protocol.ToScheduler|protocol.Probe": "scheduler/server/driver.py",
    "gateway.ResponseId.09": "gateway/compatible/sender.py",
    "protocol.Error.01|'root_outdated'": "scheduler/core/call_index.py",
}
"""By the key of each addition since the previous protocol version, the file below `src/plas` that
withholds it until finalization. A struct's key covers its fields. For a removal, that file is the
one whose gate has ended the use in the previous version."""
DROPPABLE_FIELDS = {
    "protocol.AnswerDetails.parts": "without it, a replay has the default order",
    "protocol.ShardLoad.failures": "without it, the status omits contained failures",
    "protocol.ProgramRow.is_batch": "without it, the dashboard shows the row as interactive",
    "protocol.Dispatch.29": "without it, a retried stream with a tool call ends in an error",
    "protocol.AnswerDetails.stop_reason": "without it, a response omits that field",
    "protocol.Ping.09": "without it, the status omits contained failures",
    "protocol.FailureSummary": "without it, the status omits contained failures",
    **dict.fromkeys(
        [
            "protocol.ConfigStatus",
            "protocol.Ping.10",
            "protocol.Ping.11",
            "protocol.Announcement.11",
            "protocol.Announcement.12",
            "protocol.ShardLoad.node_problems",
            "protocol.ShardLoad.pending_changes",
            "protocol.StoreStatus.node_problems",
            "protocol.StoreStatus.member_versions",
            "deploy.MemberStatus.config_problem",
            "deploy.MemberStatus.protocol_version",
        ],
        "without it, the status omits that problem of a node",
    ),
    "protocol.AttachedEngine.08": "without it, the server counts as one with the longest context",
    **dict.fromkeys(
        ["protocol.EngineSpec.15", "protocol.AttachedEngine.09", "protocol.ModelSummary.05"],
        "without it, placement ignores the capabilities of servers",
    ),
    "protocol.Sampling.17": "without it, a server that lacks a tool parser returns the call",
    "protocol.Dispatch.24": "a host that lacks it does not check the model",
    "protocol.Dispatch.25": "without it, a short server can end the output at its context",
    **dict.fromkeys(
        [f"protocol.Dispatch.{position}" for position in (26, 27, 28)],
        "without it, a host uses `base_attempt_id`, or requests the whole prompt",
    ),
    **dict.fromkeys(
        [f"protocol.GetPrompt.0{position}" for position in (6, 7, 8)]
        + [f"protocol.Prompt.0{position}" for position in (3, 4, 5)]
        + ["protocol.PromptPart.02"],
        "without it, the reply is the whole prompt",
    ),
    "protocol.GetUsageHistory.03": "without it, the reply is one page with all records",
    "protocol.GetUsageHistory.04": "without it, the records have their histories",
    "protocol.GetUsageHistory.05": "without it, the gateway adds up the tenants' calls",
    "protocol.ShardUsage.02": "it is set only for a request with a cursor",
    "protocol.Progress.13": "without it, a cancelled stream's prompt is estimated",
    "protocol.Progress.14": "without it, a new stream can start at any report",
    "protocol._ProgressBase": "it is sent only as part of `Progress`",
    "protocol.SlotMap.14": "without it, a gateway makes the lookups for earlier releases",
    "protocol.Submit.41": "only a shard at fleet version 6 acts on it",
    "protocol.Submit.42": "without it, a retry after a rejection waits for its own shard",
    "scheduler.AbandonmentRecord.03": "without it, a new owner cancels the call after 60 s",
    "scheduler.AttemptRecord.11": "without it, a recovered store charges a lost dispatch's ceiling",
    "scheduler.PoolRecord.08": "without it, a new owner awaits no server with a capability",
    "scheduler.ShardRecord.17": "without it, the shard takes new usage origins once more",
    **dict.fromkeys(
        (
            "gateway.ResponseId.10",
            "protocol.Admitted.09",
            "protocol.Call.22",
            "protocol.Submit.43",
            "scheduler.CallRecord.32",
            "scheduler.CallSummary.21",
        ),
        "without it, a follow-up is not checked against a restore",
    ),
    **dict.fromkeys(
        ("protocol.AttachedEngine.10", "protocol.EngineSpec.16", "protocol.ModelSummary.06"),
        "without it, calls do not wait for a model's first adapter",
    ),
    **dict.fromkeys(
        ("protocol.Ping.12", "scheduler.PositionRecord.witnessed_positions"),
        "without it, no other cell reveals a rollback",
    ),
    "scheduler.CallRecord.31": "without it, the prompt counts as retained",
    "scheduler.CallSummary.20": "without it, the prompt counts as retained",
}
"""By key, why a new field needs no gate: the previous release drops it, and nothing is worse then
than in that release."""
GATE_PATTERN = re.compile(r"get_fleet_version\(|schema_version")


@dataclass
class Snapshot:
    release: str
    """The first release with these formats."""
    entries: dict[str, str]


def read_release() -> str:
    return tomllib.loads((DIRECTORY.parents[1] / "pyproject.toml").read_text())["project"][
        "version"
    ]


def read_snapshot(version: int) -> Snapshot | None:
    if not (path := DIRECTORY / f"protocol-{version}.txt").exists():
        return None
    header, *lines = path.read_text().splitlines()
    return Snapshot(header.split()[-1], dict(line.partition("\t")[::2] for line in lines))


def write_snapshot(version: int, entries: dict[str, str]) -> None:
    lines = [f"# Written by `{COMMAND}` for release {read_release()}"]
    lines += (f"{key}\t{text}".rstrip() for key, text in entries.items())
    (DIRECTORY / f"protocol-{version}.txt").write_text("\n".join(lines) + "\n")


def list_differences(old: dict[str, str], new: dict[str, str]) -> list[str]:
    return [
        f"{key}: {old.get(key, '(absent)')} -> {new.get(key, '(absent)')}"
        for key in sorted(old.keys() | new.keys())
        if old.get(key) != new.get(key)
    ]


def iterate_violations(
    old: dict[str, str], new: dict[str, str], gates: dict[str, str], source_directory: Path
) -> Iterator[str]:
    """Describe each change from `old` to `new` that a rolling upgrade would not survive."""
    for key in sorted(old.keys() | new.keys()):
        kind, parent = key.partition(".")[0], _get_parent(key)
        if kind == "routines" or (parent and (parent in old) != (parent in new)):
            continue  # Routines change with the migration, and a parent covers its parts.
        if key in old and key in new:
            if _omit_legacy_prefix(old[key]) != _omit_legacy_prefix(new[key]):
                yield f"{key} has changed from `{old[key]}` to `{new[key]}`; add a new one instead"
        elif key in old and (kind == "migration" or re.search(r"\.\d+$", key)):
            yield f"{key} is removed, but released data has it; keep it, even if unused"
        elif kind == "migration":
            continue
        elif parent and "|" not in key and " = " not in new.get(key, old.get(key, "")):
            yield f"{key} needs a default, because the messages of one release lack it"
        elif key in new and parent and "|" not in key and "closed" in old[parent]:
            yield f"{key} is new, but the previous release rejects unknown fields of {parent}"
        elif key in new and "|" not in key and key in DROPPABLE_FIELDS:
            continue
        elif key not in gates:
            yield f"{key} has no gate; add one, and name its file in `GATES` of snapshots.py"
        elif not GATE_PATTERN.search((source_directory / gates[key]).read_text()):
            yield f"the gate of {key}, {gates[key]}, does not check the fleet version"


def _get_parent(key: str) -> str:
    """Return the union of an alternative, the struct of a field, or else an empty string."""
    if "|" in key:
        return key.partition("|")[0]
    is_field = key.count(".") > 1 and not key.startswith("migration.")
    return key.rpartition(".")[0] if is_field else ""


def _omit_legacy_prefix(description: str) -> str:
    """An unused position gets this prefix. Another new name cannot be told from a reordering."""
    return description.removeprefix("legacy_")
