"""Tests a record against the promises. A rule's name starts with its promise."""

import json
import math
from bisect import bisect
from collections import Counter, defaultdict
from itertools import pairwise

from .fleet import MOCK_MODELS, SIMULATED_MODELS
from .mock_server import build_arguments, build_reasoning, extend_digest, hash_text
from .record import Index, compute_service_us, get_error_code, get_program_key, is_rejected
from .reruns import CLOSE_DELAY_S, can_start_call, is_overtaken, list_causes

GRANT_US = 250_000
MAX_BOUND_S = 1013
"""That of scheduling.md for a threshold of 120 s and 640 slots. This fleet has 20 s and 96."""
STABLE_FIELDS = ("status", "output", "finish_reason", "model", "attempt_count", "error")
"""What an upgrade keeps of a final call, beside the sequence number of a program in one model."""


class Checker(Index):
    def __init__(self, record):
        super().__init__(record)
        self.violations, self.counts = defaultdict(list), Counter()
        self.results, self.admissions, self.deleted_at, self.states = {}, {}, {}, []
        self.final_results, self.final_states, self.waits_s = defaultdict(dict), {}, [(0, 0)]
        self.deletions, self.response_deletions = set(), defaultdict(dict)
        """The programs that can be gone, and by program the operations of deleted responses."""
        self.collect_deletions()
        self.require("No log has a prompt or an output", not record["leaks"], record["leaks"])
        self.max_ceiling_us = max(line.get("ceiling_us", 0) for line in record["ledger"])
        self.require("No process exits by itself", not self.events["exit"], self.events["exit"])
        self.require("No process logs a traceback", not record["tracebacks"], record["tracebacks"])
        for event in self.events["drain"]:
            worked_at = max(line["time_unix_s"] for line in record["ledger"] if line["service_us"])
            has_ended = not event["pending_count"] and worked_at < event["work_deadline"]
            self.require("P4 all calls end after the faults", has_ended, event)
        for event in self.requests:
            self.check_status(event)
            if event["path"].startswith("/v1/programs") and not event.get("is_foreign"):
                self.check_native_reply(event)
        for event in self.all_requests:
            if event["api"] and event["text"]:
                self.check_text(event, event["text"], event["is_done"], event["digest"])
        for call_key, event in self.admissions.items():
            self.check_native_call(call_key, event)
        for operation, events in self.operations.items():
            self.check_operation(operation, events)
            self.check_runs(operation, events)
        self.check_service()
        self.check_ledger()
        self.check_usage()
        self.check_progress()

    def require(self, rule, condition, *example):
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(example)

    def collect_deletions(self):
        acknowledged = set(map(id, self.requests))
        for event in self.all_requests:
            if operation := event.get("deleted_operation"):
                times = self.response_deletions[get_program_key(event)]
                is_done = event["status"] == 200 and id(event) in acknowledged
                times[operation] = event["end"] if is_done else times.get(operation, math.inf)
            elif event["method"] == "DELETE":
                self.deletions.add(get_program_key(event))
        operations, absences = defaultdict(dict), {}
        for event in self.requests:
            key = get_program_key(event)
            if (
                key[1]
                and "operation" in event
                and event["status"] in (200, 202)
                and not is_rejected(event)
            ):
                operations[key].setdefault(event["operation"], event["start"])
            is_absent = event["status"] == 410 or (event["status"] == 404 and "is_final" in event)
            if is_absent and not self.get_deleted_at(operation := event.get("operation")):
                for other in self.operations.get(operation, [event]):
                    absences.setdefault(get_program_key(other), event["end"])
        for key, times in self.response_deletions.items():
            if times and key in absences and times.keys() >= operations[key].keys():
                self.deletions.add(key)  # An inferred program ends with its last response.
        for event in self.events["retention"]:
            for key in absences.keys() - self.deletions:
                times = (time for time in operations[key].values() if time < absences[key])
                idle_s = absences[key] - max(times, default=0)
                is_due = idle_s >= event["retention_s"] or key in self.restored_programs
                self.require("P1 no program expires early", is_due, key, idle_s)
                self.deletions.add(key)

    def get_deleted_at(self, operation):
        """Return when the deletion of a call's response was acknowledged, if one was sent."""
        keys = map(get_program_key, self.operations.get(operation, ()))
        return next(filter(None, (self.response_deletions[k].get(operation) for k in keys)), None)

    def is_restored(self, event):
        """Return whether a restore can have removed the request's call or an earlier one."""
        keys = (get_program_key(event), (event["tenant"], event.get("previous_program")))
        return event.get("operation") in self.restored_operations or any(
            key[1] and key in self.restored_programs for key in keys
        )

    def count_failed_runs(self, operation):
        return sum(run["outcome"] != "completed" for run in self.runs[operation].values())

    def check_status(self, event):
        status, code = event["status"], get_error_code(event)
        if status in (429, 503):
            self.require("P4 429 and 503 have Retry-After", event["retry_after"], event)
        if event.get("is_foreign"):
            self.require("Tenants cannot read another's program", status in (0, 404, 503), event)
        elif event.get("is_altered"):
            is_valid = status in (0, 410, 422, 503) or self.is_restored(event)
            self.require("P1 an ID with another body is refused", is_valid, event)
        elif status not in (0, 200, 202, 410, 429, 503) or event.get("error"):
            is_valid = (
                code in ("stream_diverged", "outcome_unknown", "gateway_stopping", "call_claimed")
                or (is_rejected(event) and status == 200)
                or (status == 404 and (event.get("is_final") or event.get("is_probe")))
                or (
                    status == 404
                    and self.get_deleted_at(
                        event.get("deleted_operation") or event.get("operation")
                    )
                )
                or (status in (400, 404, 422) and self.is_restored(event))
                or (code == "call_failed" and self.count_failed_runs(event["operation"]) >= 3)
                or (code == "call_cancelled" and not event.get("has_id", True))
                or (
                    status == 404
                    and event["method"] == "GET"
                    and event["api"]
                    and any(
                        get_program_key(other) in self.deletions
                        for other in self.operations[event["operation"]]
                    )
                )
            )
            self.require("P4 no other error than a documented one", is_valid, event)
        if event.get("has_clean_end"):
            self.require(
                "Stream ends in a result or an error", event["is_done"] or "error" in event, event
            )
        if "final_texts" in event:
            self.require(
                "Stream deltas equal the final event",
                event["final_texts"].items() <= event.items(),
                event,
            )

    def check_native_reply(self, event):
        key, status, body = get_program_key(event), event["status"], event.get("body", {})
        if status == 410 or (event["method"] == "DELETE" and status == 200):
            self.deleted_at.setdefault(key, event["end"])
            self.require("P1 410 only after a deletion", key in self.deletions, event)
        if status in (200, 202, 404, 410) and event["start"] > self.deleted_at.get(key, math.inf):
            is_inferred = key[1].startswith(("prompt-", "s"))
            has_no_tombstone = status == 404 and is_inferred and self.events["retention"]
            self.require(
                "P1 410 after a deletion",
                status == 410 or event["method"] == "DELETE" or has_no_tombstone,
                event,
            )
        if status not in (200, 202):
            return
        if event["method"] == "PUT" and not (
            event.get("is_altered") and not self.is_restored(event)
        ):
            self.admissions.setdefault((*key, body["call_id"]), event)
        for call in body.get("results", [body] if "call_id" in body else []):
            call_key = (*key, call["call_id"])
            earlier, seen_at = self.results.get(call_key, (None, 0))
            if earlier and (call["sequence"] or event["start"] > seen_at):
                names = (*STABLE_FIELDS, "sequence") if seen_at < self.upgraded_at else earlier
                is_equal = all(earlier.get(name) == call.get(name) for name in names)
                self.require(
                    "P1 a final call does not change", is_equal, earlier, call, event["start"]
                )
            if call["sequence"] and (not earlier or seen_at < self.upgraded_at < event["start"]):
                self.results[call_key] = (call, event["end"])
        if "results" in body:
            first = int(event["path"].partition("after=")[2] or 0) + 1
            sequences = [call["sequence"] for call in body["results"]]
            gap_count = max(sequences, default=first - 1) - first + 1 - len(sequences)
            is_dense = sequences == sorted(set(sequences))  # A deleted response leaves a gap.
            is_dense &= 0 <= gap_count <= len(self.response_deletions[key])
            self.require("P2 sequence numbers have no gap", is_dense, key, sequences)
            if event.get("is_final"):
                self.final_results[key] |= {call["call_id"]: call for call in body["results"]}
        if "attained_service" in body:
            self.states.append((key, event))
            if event.get("is_final"):
                self.final_states[key] = body
                self.require(
                    "P4 every admitted call becomes final", not body["open_calls"], key, body
                )

    def get_result(self, call_key):
        return self.results.get(call_key, (None,))[0]

    def compute_native_digest(self, call_key):
        """Return None if the result of an ancestor was deleted before a client read it."""
        event, digest = self.admissions.get(call_key), ""
        if event and event["parent"]:
            parent = self.get_result(parent_key := (*call_key[:2], event["parent"]))
            if not parent or (digest := self.compute_native_digest(parent_key)) is None:
                return None
            digest = extend_digest(digest, "assistant", hash_text(parent["output"]["content"]))
        return event and extend_digest(digest, "user", event["text_digest"])

    def check_text(self, event, text, is_whole, digest, model=None):
        model, operation = model or event.get("reported_model"), event["operation"]
        expected_models = MOCK_MODELS if event["model"] == "alias" else [event["model"]]
        self.require("Models: a reply names the selected model", model in expected_models, event)
        if model in SIMULATED_MODELS:
            if is_whole:
                self.require("Stream text is whole", len(text) == 4 * event["token_count"], event)
            return
        labels, run_ids = zip(
            *(token.rpartition(".")[::2] for token in text.split(" ")), strict=True
        )
        count = event["token_count"] if is_whole else len(labels)
        self.require(
            "Stream text is whole", list(labels[1:]) == list(map(str, range(1, count))), event
        )
        runs = self.runs[operation]
        is_one_run = len(set(run_ids)) == 1 and (run_ids[0] in runs or (run_ids[0] == "g" and runs))
        self.require("Stream text is one run's output for this call", is_one_run, event)
        if event["api"]:
            arguments = build_arguments(run_ids[0]) * bool(event["tool_ids"] or not is_whole)
            is_equal = event["reasoning"] == build_reasoning(operation, run_ids[0]) and (
                arguments == event["arguments"]
                if is_whole
                else arguments.startswith(event["arguments"])
            )
            self.require("Stream reasoning and arguments are those of the text", is_equal, event)
        self.require("Models: the named model wrote the text", labels[0][13:] == model, event)
        is_stored_history = event["api"] in (None, "responses")
        is_restored = (
            self.is_restored(event) or event.get("conversation") in self.restored_conversations
        )
        if digest and not (is_stored_history and is_restored):  # An ancestor can have run again.
            self.require(
                "The server got the client's conversation", labels[0][:12] == digest, event
            )

    def check_native_call(self, call_key, event):
        key, result = call_key[:2], self.get_result(call_key)
        if key not in self.deletions:
            self.require(
                "P1 an admitted call is stored", call_key[2] in self.final_results[key], call_key
            )
        if not result:
            return
        for dependency_id in event["dependencies"]:
            if dependency := self.get_result((*key, dependency_id)):
                is_ordered = dependency["sequence"] < result["sequence"] and (
                    result["status"] != "completed" or dependency["status"] == "completed"
                )
                self.require("P2 a call follows its dependencies", is_ordered, call_key)
        if result["status"] == "completed":
            digest = self.compute_native_digest(call_key)
            self.check_text(event, result["output"]["content"], True, digest, result["model"])
        else:
            is_explained = any(
                text in str(result["error"]) for text in ("by the client", "has status")
            )
            is_explained |= result["status"] == "failed" and result["attempt_count"] >= 3
            self.require("P4 only a client or three errors end a call early", is_explained, result)

    def check_operation(self, operation, events):
        events = [event for event in events if not event.get("is_altered")]
        if not events:
            return
        first = events[0]
        has_id, is_restored = first.get("has_id", True), any(map(self.is_restored, events))
        if all(map(is_rejected, events)) and operation not in self.restored_operations:
            self.require("P4 a rejected call does not run", not self.runs[operation], events)
        accepted = (e for e in events if e["status"] in (200, 202) and not is_rejected(e))
        admitted_at = min(
            (e["end"] for e in accepted if not e["api"] or e["text"]), default=math.inf
        )
        for event in filter(is_rejected, events):
            if has_id and not is_restored:
                self.require(
                    "P4 an admitted call is not rejected", event["start"] < admitted_at, event
                )
            # In 0.4.0, each model admits and ends a program by itself.
            is_new_release = event["start"] > self.stopped_at
            if get_error_code(event) != "shard_at_capacity" and is_new_release and not is_restored:
                self.require("P4 only a new program gets 429", self.can_be_new(event), event)
        replies = [event for event in events if event.get("is_done")]
        samples = [(r["program"], r["call"]) for r in replies if r["method"] == "POST"]
        if len(samples) > 1 and not has_id:
            is_distinct = len(set(samples)) == len(samples) or first["start"] < self.upgraded_at
            self.require("Two clients without an ID get two samples", is_distinct, replies)
        elif len(replies) > 1:
            answers = {(r["text"], *r["tool_ids"], r["reported_model"]) for r in replies}
            ids = {
                (r["program"], r["call"], r["response_id"])
                for r in replies
                if r["method"] == "POST"
            }
            self.require("P1 replies of one call are equal", len(answers) == 1 >= len(ids), replies)
        for event in events if first["api"] else ():
            if event["status"] == 410:
                keys = set(map(get_program_key, events))
                self.require(
                    "P1 410 only after a deletion",
                    keys & self.deletions or is_restored or self.get_deleted_at(operation),
                    event,
                )
            if event["method"] == "POST" and event["is_done"]:
                self.check_vendor_reply(event, len(events) == 1 or has_id)
            elif has_id and replies and event["start"] > replies[0]["end"]:
                is_prefix = replies[0]["text"].startswith(event["text"])
                self.require("Stream of a repeat is a prefix of the result", is_prefix, event)

    def must_continue_program(self, event):
        """A known issue: a gateway that cannot reach a diverted program's cell misses it."""
        if not event["has_id"] and "-prompt-" in (event["previous_call"] or ""):
            faults = self.list_faults(event["start"], event["end"])
            if any(
                fault["action"] != "terminate" and fault["role"] in ("gw", "sch")
                for fault in faults
            ):
                return False
        return event["continues_program"]

    def can_be_new(self, event):
        key = get_program_key(event)
        if not event["api"]:
            return not any(
                self.admissions.get((*key, call_id), event)["end"] < event["start"]
                for call_id in event["dependencies"]
            )
        for other in self.operations[event["operation"]] if not event["has_id"] else ():
            result = self.final_results[get_program_key(other)].get(other.get("call"), {})
            is_answer = result.get("status") == "completed" and other["start"] < event["end"]
            if is_answer and not result["output"].get("tool_calls"):
                return True  # An answer that the client has missed can have ended the program.
        is_follow_up = self.must_continue_program(event)
        return not (is_follow_up or (key[1] and key[1] == event["previous_program"]))

    def check_vendor_reply(self, reply, is_only_call):
        key = get_program_key(reply)
        self.require(
            "P1 410 after a deletion", reply["start"] < self.deleted_at.get(key, math.inf), reply
        )
        if name := reply["headers"].get("X-Program-Id"):
            self.require("Programs: a header names the program", reply["program"] == name, reply)
        is_follow_up = self.must_continue_program(reply)
        is_new_release = self.operations[reply["operation"]][0]["start"] > self.stopped_at
        if is_follow_up and is_new_release and not self.is_restored(reply):
            is_same = reply["program"] == reply["previous_program"]
            self.require(
                "Programs: a follow-up continues its program", is_same or not is_only_call, reply
            )
        if deleted_at := self.get_deleted_at(reply["operation"]):
            self.require("P1 410 after a deletion", reply["start"] < deleted_at, reply)
        if key in self.deletions or deleted_at:
            return
        result = self.final_results[key].get(reply["call"], {})
        is_stored = (
            result.get("status") == "completed" and result["output"]["content"] == reply["text"]
        )
        self.require("P1 a reply equals the stored result", is_stored, reply, result)
        previous = self.final_results[key].get(reply["previous_call"])
        if (
            previous
            and result
            and reply["previous_program"] == key[1]
            and not self.is_restored(reply)
        ):
            is_ordered = previous["sequence"] < result["sequence"]
            self.require("P2 a call follows its dependencies", is_ordered, reply)

    def check_runs(self, operation, events):
        runs, first = sorted(self.runs[operation].values(), key=lambda run: run["time"]), events[0]
        for run in runs if first["api"] else ():
            self.require(
                "Servers see their own tool call IDs", not run["foreign_tool_ids"], run, first
            )
        if operation in self.restored_operations:
            return
        if not first.get("has_id", True):
            self.check_runs_without_id([e for e in events if e["method"] == "POST"], runs)
            return
        for earlier, later in pairwise(runs):
            causes = list_causes(self, earlier, later["time"])
            example = self.describe_rerun(events, earlier, later)
            has_cause = self.can_be_retried(events, earlier, later)
            self.require("Rerun only after a fault or a preemption", has_cause, *example)
            is_cut_off = any(fault["action"] not in ("kill", "terminate") for fault in causes)
            is_serial = earlier["end"] < later["time"] + 1 or is_cut_off
            self.require("Rerun overlaps only after a cut-off", is_serial, *example)
        results = (e for e in events if e.get("is_done") or e.get("body", {}).get("sequence"))
        acknowledged_at = min((event["end"] for event in results), default=math.inf)
        for run in runs:  # A paused host can still send the request of a former attempt.
            nodes = (run["server"], self.hosts[run["server"]])
            is_late = any(
                fault["node"] in nodes
                and fault["action"] not in ("kill", "terminate")
                and fault["start"] < acknowledged_at
                for fault in self.list_faults(run["time"] - 30, run["time"])
            )
            is_early = run["time"] < acknowledged_at + 1
            self.require("P1 a final call does not run again", is_early or is_late, run, first)

    def check_runs_without_id(self, events, runs):
        """Each of the `copy_count` clients has its own call. In 0.4.0, fewer retries join."""
        if not events or events[0]["start"] < self.upgraded_at:
            return
        examples = []
        for earlier, later in pairwise(runs):
            later = runs[-1] if events[0]["copy_count"] > 1 else later
            if not (
                self.can_be_retried(events, earlier, later)
                or can_start_call(self, events, earlier, later["time"])
            ):
                examples.append(self.describe_rerun(events, earlier, later))
        is_valid = len(examples) < events[0]["copy_count"]
        self.require("Rerun without an ID only after a fault or a lost reply", is_valid, *examples)

    def can_be_retried(self, events, run, later):
        return (
            run["outcome"] == "error"
            or self.was_returned(events, run)
            or list_causes(self, run, later["time"])
            or is_overtaken(self, later, run)
        )

    def describe_rerun(self, events, *runs):
        def select_fields(items, *names):
            return [[item.get(name) for name in names] for item in items]

        faults = self.list_faults(runs[0]["time"], runs[1]["time"])
        return (
            runs[0]["operation"],
            select_fields(runs, "server", "time", "end", "outcome", "token_count"),
            select_fields(faults, "node", "action", "start", "end"),
            select_fields(events, "gateway", "start", "end", "status", "is_marked", "error"),
        )

    def was_returned(self, events, run):
        """Return whether the host has given up `run` for a call of a higher priority."""
        has_id = events[0].get("has_id", True)
        start, end = run["time"] - 1, run["end"] + 3
        if run["outcome"] == "completed":  # The host's close can cross the server's response.
            start, end = run["end"] - CLOSE_DELAY_S, run["end"] + CLOSE_DELAY_S
        return any(
            "is_returned" in line and start < line["time_unix_s"] < end
            for key in set(map(get_program_key, events))
            for (call_id, _, _), lines in self.attempts[key].items()
            if call_id[1:] == str(run["operation"]) or not has_id
            for line in lines
        )

    def check_service(self):
        runs_by_program = defaultdict(list)
        for operation, events in self.operations.items():
            keys = {key for key in map(get_program_key, events) if key[1]}
            # A request without an ID that was sent twice can have run in another inferred program.
            if (
                len(events) == 1
                or events[0].get("has_id", True)
                or "X-Program-Id" in events[0]["headers"]
            ):
                for key in keys if operation not in self.restored_operations else ():
                    runs_by_program[key] += self.runs[operation].values()
            elif operation not in self.restored_operations:
                runs = self.runs[operation]
                for event in events:  # A sampled reply names its run.
                    if event["is_done"] and event["method"] == "POST":
                        run_id = next(iter(runs)) if len(runs) == 1 else event["text"][-8:]
                        if run_id in runs:
                            runs_by_program[get_program_key(event)].append(runs[run_id])
        for key, event in self.states:
            service_us, attempts = (
                event["body"]["attained_service"]["service_us"],
                self.attempts[key],
            )
            until = event["start"]
            if backup_at := self.restored_programs.get(key):  # Attempts that were open are lost.
                ended_at = backup_at - 10
                attempts = {k: v for k, v in attempts.items() if v[-1]["time_unix_s"] < ended_at}
                runs_by_program[key] = [
                    run for run in runs_by_program[key] if run["end"] < ended_at
                ]
            work_us = sum(
                max(
                    (line["service_us"] for line in lines if line["time_unix_s"] < until), default=0
                )
                for lines in attempts.values()
            )
            self.require("P3 service covers the ledgers", service_us >= work_us, work_us, event)
            if runs := runs_by_program[key]:
                server_us = sum(compute_service_us(run, until) for run in runs)
                self.require(
                    "P3 service covers the servers' logs", service_us >= server_us, server_us, event
                )
            is_whole = key not in self.deletions and not self.response_deletions[key]
            if event.get("is_final") and is_whole and key not in self.restored_programs:
                self.check_charge(key, service_us, work_us, runs)

    def check_charge(self, key, service_us, work_us, runs):
        results, attempts = self.final_results[key].values(), self.attempts[key].values()
        unreported_us = sum(lines[-1].get("unreported_us", 0) for lines in attempts)
        rejection_times = [
            time
            for operation in self.program_operations[key]
            for time in self.rejections[operation]
        ]
        if all(call["attempt_count"] == 1 and call["status"] == "completed" for call in results):
            if any(time < self.upgraded_at for time in rejection_times):
                return  # The ledger of 0.4.0 lacks the bound of a rejected request.
            service_us -= unreported_us * bool(rejection_times)
            self.require(
                "Charge is exact without a lost attempt",
                service_us == work_us,
                key,
                service_us,
                work_us,
            )
            if len(runs) == len(results):
                error_us = service_us - sum(map(compute_service_us, runs))
                self.require(
                    "Charge equals the servers' logs", error_us <= 2 * len(runs), key, error_us
                )
            return
        if any(v[0]["time_unix_s"] < self.upgraded_at + 60 for v in self.attempts[key].values()):
            return  # The ledger of 0.4.0 has no ceilings.
        allowance_us = unreported_us
        for call in results:
            for number in range(1, call["attempt_count"] + (call["status"] != "completed")):
                allowance_us += self.bound_unused_grant_us(key, call, number)
        is_bounded = service_us <= work_us + allowance_us
        self.require(
            "Charge of a lost attempt is at most its grant", is_bounded, key, service_us, work_us
        )

    def bound_unused_grant_us(self, key, call, number):
        """A lost attempt of a real server is charged its ceiling, which a ledger can lack."""
        attempts = self.attempts[key].items()
        last_line = next((v[-1] for k, v in attempts if k[:2] == (call["call_id"], number)), {})
        if call["model"] == "builtin":
            return GRANT_US + 2 * 20 * (call["usage"]["prompt_tokens"] + 400)
        if "is_returned" in last_line and not self.is_near_fault(last_line):
            return 0
        return GRANT_US + last_line.get("ceiling_us", self.max_ceiling_us)

    def is_near_fault(self, line):
        """Return whether the shard can have missed the report that `line` records."""
        faults = self.list_faults(line["time_unix_s"], line["time_unix_s"] + 5)
        return any(fault["role"] in ("host", "sch", "all") for fault in faults)

    def check_ledger(self):
        programs_by_call = {}
        for key, attempts in self.attempts.items():
            for call_id, _, _ in attempts:
                if call_id[0] == "k" and int(call_id[1:]) not in self.restored_operations:
                    is_same = programs_by_call.setdefault(call_id, key) == key
                    self.require("P1 a call runs in one program", is_same, call_id, key)
        tenants_by_salt = {}
        for operation, events in self.operations.items():
            for run in self.runs[operation].values():
                if run["salt"]:
                    tenant = tenants_by_salt.setdefault(run["salt"], events[0]["tenant"])
                    self.require(
                        "Tenants have their own cache salts", tenant == events[0]["tenant"], run
                    )
        enabled_at = min((event["end"] for event in self.events["batch_tenant"]), default=math.inf)
        first_requests = {}
        for events in self.operations.values():
            first_requests.setdefault(get_program_key(events[0]), events[0])
        for key, state in self.final_states.items():
            if (
                key[1][0] == "p"
                and (event := first_requests.get(key))
                and event["start"] > enabled_at
            ):
                is_equal = (state["service_class"] == "batch") == (
                    event["is_flex"] or key[0] == "d"
                )
                self.require("Batch: the first call selects the class", is_equal, state, event)

    def check_usage(self):
        events = [e for e in self.all_requests if e["path"] == "/v1/usage" and e["status"] == 200]
        names = ("call_count", "prompt_tokens", "output_tokens", "service_us")
        for earlier, later in pairwise(events):
            faults = self.list_faults(earlier["start"], later["end"])
            if earlier["end"] < later["start"] and all(f["action"] != "restore" for f in faults):
                rows = {row["tenant"]: row for row in later["body"]["tenants"]}
                is_monotonic = all(
                    rows.get(row["tenant"], {}).get(name, 0) >= row[name]
                    for row in earlier["body"]["tenants"]
                    for name in names
                )
                self.require("Usage does not decrease", is_monotonic, earlier, later)
        if self.events["retention"]:
            return
        results = [
            call
            for key, calls in self.final_results.items()
            if key[0] == "a"
            for call in calls.values()
        ]
        row = next(row for row in events[-1]["body"]["tenants"] if row["tenant"] == "a")
        output_tokens = sum(call["usage"]["output_tokens"] for call in results)
        completed_count = sum(call["status"] == "completed" for call in results)
        is_equal = row["output_tokens"] == output_tokens and completed_count <= row[
            "call_count"
        ] <= len(results)
        self.require(
            "Usage is the sum of the results",
            is_equal,
            output_tokens,
            completed_count,
            len(results),
            row,
        )

    def check_progress(self):
        """Measure the time from the admission of a program's call to the program's next work.

        The bound is the last one that was published before that admission.
        """
        bounds = [
            (event["end"], event["body"]["worst_case_bound_s"])
            for event in self.all_requests
            if event["path"].startswith("/v1/cluster")
            and event.get("body", {}).get("worst_case_bound_s")
        ]
        for call_key, event in self.admissions.items():
            result, start = self.get_result(call_key), event["end"]
            if event["status"] == 202 and result and result["status"] == "completed":
                lines = (line for lines in self.attempts[call_key[:2]].values() for line in lines)
                times = (line["time_unix_s"] for line in lines if line["decode_tokens"])
                end = min((time for time in times if time > start), default=start)
                wait_s = end - start - self.measure_outage_s(start, end, ("db", "sch", "all"))
                bound_s = min(bounds[max(bisect(bounds, (start,)) - 1, 0)][1], MAX_BOUND_S)
                self.require(
                    "P5 a program gets a token within the bound",
                    wait_s <= bound_s,
                    call_key,
                    wait_s,
                )
                self.waits_s.append((round(wait_s, 1), round(bound_s)))

    def print_report(self):
        requests = self.all_requests
        faults = Counter(f"{fault['role']} {fault['action']}" for fault in self.faults)
        errors = Counter(f"{e['status']} {code}" for e in requests if (code := get_error_code(e)))
        streams = Counter(e["api"] for e in requests if e.get("is_stream") and e["is_done"])
        models = Counter(
            c["model"] for calls in self.final_results.values() for c in calls.values()
        )
        print(*(f"{count:7} {rule}" for rule, count in sorted(self.counts.items())), sep="\n")
        print(
            f"{len(requests)} requests, {len(self.operations)} calls, {len(self.faults)} faults, "
            f"{sum(map(len, self.runs.values()))} runs on mock servers, "
            f"{len(self.restored_operations)} calls that the restore can have lost"
        )
        for name, counts in {
            "faults": faults,
            "errors": errors,
            "streams": streams,
            "results": models,
        }.items():
            print(f"{name}: {dict(sorted(counts.items(), key=str))}")
        print("longest wait outside outages, and its bound, in s:", max(self.waits_s))
        for rule, examples in self.violations.items():
            print(f"VIOLATION {rule}: {len(examples)} of {self.counts[rule]}")
            print(*(f"    {json.dumps(example)[:1500]}" for example in examples[:3]), sep="\n")
        print("FAILED" if self.violations else "PASSED")
