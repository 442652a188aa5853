"""The history, the ledgers and the servers' logs of one run, and indexes of them."""

import json
import math
import re
from collections import defaultdict

FAULT_MARGIN_S = 8
"""The time after the end of a fault that counts as a part of it."""


def read_lines(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def load_record(directory):
    logs = {path.name: path.read_bytes() for path in directory.glob("*.log")}
    roles = ("sch", "gw", "host", "commands")
    return {
        "events": read_lines(directory / "history.jsonl"),
        "ledger": [line for path in directory.glob("ledger/*") for line in read_lines(path)],
        "servers": [line for path in directory.glob("servers/*") for line in read_lines(path)],
        "tracebacks": [
            n for n, text in logs.items() if n.startswith(roles) and b"Traceback" in text
        ],
        "leaks": [name for name, text in logs.items() if re.search(rb"greedy=|\d\.g \d", text)],
    }


def get_error_code(event):
    error = event.get("error") or event.get("body", {}).get("error")
    if isinstance(error, dict) and error.get("code") == "server_error":
        return error["message"].partition(":")[0]  # A Responses stream has the code there.
    return error.get("code") or error.get("type") if isinstance(error, dict) else None


def is_rejected(event):
    return (
        get_error_code(event) in ("program_rejected", "shard_at_capacity") or event["status"] == 429
    )


def get_program_key(event):
    """Return the tenant and the program's ID, which is None if the request did not reveal it."""
    parts = event["path"].partition("?")[0].split("/")
    if parts[2] == "programs":
        return event["tenant"], parts[3]
    return event["tenant"], event.get("program") or event["headers"].get("X-Program-Id")


class Index:
    def __init__(self, record):
        self.events = defaultdict(list)
        """By kind."""
        for event in record["events"]:
            self.events[event["kind"]].append(event)
        self.requests, self.faults = self.events["request"], self.events["fault"]
        self.hosts = {event["node"]: event["host"] for event in self.events["server"]}
        self.upgraded_at = min(
            (f["end"] for f in self.faults if f["action"] == "upgrade"), default=0
        )
        self.stopped_at = min(
            (f["stopped_at"] for f in self.faults if f["action"] == "upgrade"), default=0
        )
        """The time after which no gateway of the old release answered."""
        self.attempts = defaultdict(lambda: defaultdict(list))
        """The ledger lines by program key, and then by call ID, attempt and engine."""
        for line in record["ledger"]:
            attempts = self.attempts[line["tenant"], line["program_id"]]
            attempts[line["call_id"], line["attempt"], line["engine"]].append(line)
        self.runs = defaultdict(dict)
        """The servers' runs by operation and run ID."""
        self.rejections = defaultdict(list)
        """By operation, the times at which a server has answered 429."""
        for line in record["servers"]:
            if line["event"] == "rejected":
                self.rejections[line["operation"]].append(line["time"])
                continue
            run = self.runs[line["operation"]].setdefault(line["run"], line | {"samples": []})
            run |= {
                "end": line["time"],
                "outcome": line["event"],
                "token_count": line["token_count"],
            }
            run["samples"].append((line["time"], line["token_count"]))
        self.restored_programs, self.restored_operations = {}, set()
        """What a restore can have rolled back. A program's value is the backup's last commit."""
        self.all_requests = self.requests
        for fault in self.faults:
            if fault["action"] == "restore":
                self._remove_lost_history(fault)
        self.operations = self._group_by_operation(self.requests)
        self.restored_conversations = {
            event["conversation"]
            for event in self.all_requests
            if event["api"] and event["operation"] in self.restored_operations
        }
        self.program_operations = defaultdict(set)
        for event in self.requests:
            self.program_operations[get_program_key(event)].add(event.get("operation"))

    @staticmethod
    def _group_by_operation(requests):
        operations = defaultdict(list)
        for event in requests:
            if "operation" in event:
                operations[event["operation"]].append(event)
        return operations

    def _find_last_commit_time(self, cell, backup_at):
        """A store without two of its members commits nothing, so its backup has an older state."""
        loss_times = {
            fault["node"]: fault["start"]
            for fault in self.list_faults(backup_at, backup_at)
            if fault["role"] == "db" and fault["cell"] == cell and fault["end"] > backup_at
        }
        return sorted(loss_times.values())[1] if len(loss_times) > 1 else backup_at

    def _remove_lost_history(self, restore):
        """Only the replies between the backup and the stop are void, outside the intact cell."""
        start, end = restore["backup_at"], restore["stopped_at"]
        intact_programs, lost_ids = set(map(tuple, restore["intact_programs"])), set()
        keys = {
            key
            for key, attempts in self.attempts.items()
            for lines in attempts.values()
            if lines[0]["time_unix_s"] < restore["end"] and lines[-1]["time_unix_s"] > start - 1
        }
        for event in self.requests:
            if event["end"] > start and event["start"] < end and not event.get("is_repeat"):
                keys.add(key := get_program_key(event))
                if key not in intact_programs and not event.get("is_probe"):
                    lost_ids.add(id(event))
        committed_at = min(self._find_last_commit_time(cell, start) for cell in restore["cell"])
        self.restored_programs = (
            dict.fromkeys(keys - intact_programs, committed_at) | self.restored_programs
        )
        for operation, events in self._group_by_operation(self.requests).items():
            keys = {key for key in map(get_program_key, events) if key[1]}
            if keys and keys <= intact_programs:
                lost_ids -= set(map(id, events))
            elif not any(e["end"] < start and e.get("is_done") for e in events) and any(
                id(event) in lost_ids for event in events
            ):
                self.restored_operations.add(operation)
        self.requests = [
            event
            for event in self.requests
            if id(event) not in lost_ids
            and not (
                event["end"] > start
                and event["start"] < end
                and event.get("is_repeat")
                and (
                    event["operation"] in self.restored_operations
                    or get_program_key(event) in self.restored_programs
                )
            )
        ]

    def list_faults(self, start, end):
        return [f for f in self.faults if f["start"] < end and start < f["end"] + FAULT_MARGIN_S]

    def measure_outage_s(self, start, end, roles):
        covered_s, position = 0, start
        for fault in sorted(self.list_faults(start, end), key=lambda fault: fault["start"]):
            if fault["role"] in roles:
                fault_end = min(end, fault["end"] + 1)
                covered_s += max(0, fault_end - max(position, fault["start"]))
                position = max(position, fault_end)
        return covered_s


def compute_service_us(run, until=math.inf):
    """Apply the cost model of docs/engines.md. A run without a token counts as no work."""
    token_count = max((count for time, count in run["samples"] if time < until), default=0)
    prompt_tokens, step_count = run["prompt_tokens"], token_count - 1
    new_tokens = max(1, prompt_tokens - run["cached_tokens"])
    prefill_us = new_tokens * (13 + 0.00031 * (prompt_tokens - new_tokens / 2))
    decode_us = step_count * (100 + 0.0082 * (prompt_tokens + 1 + (step_count - 1) / 2))
    return math.floor(prefill_us + decode_us) if token_count else 0
