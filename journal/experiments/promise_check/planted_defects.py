"""Plants one defect per rule in a copy of a record, and requires that the checker reports it."""

import copy
import math
import multiprocessing
import sys

from .check import Checker
from .record import get_program_key, is_rejected

PROCESS_COUNT = 3


class Planter:
    """Each method changes `record`. The checker's indexes refer to the record's own objects."""

    def __init__(self, record, checker):
        self.record, self.checker = record, checker

    def find_request(self, predicate):
        checker = self.checker
        return next(
            event
            for event in reversed(checker.requests)
            if predicate(event) and not checker.is_restored(event)
        )

    def find_reply(self, predicate=lambda event: True, has_id=True):
        """Return the first whole reply of a call of tenant `a` that a mock server ran once."""
        checker = self.checker
        return self.find_request(
            lambda e: (
                e.get("is_done")
                and e["tenant"] == "a"
                and e["token_count"] > 5
                and e is checker.operations[e["operation"]][0]
                and e["has_id"] == has_id
                and (has_id or len(checker.operations[e["operation"]]) == 1)
                and len(checker.runs[e["operation"]]) == 1
                and predicate(e)
            )
        )

    def find_admission(self, predicate=lambda event: True):
        """Return the key and the first reply of a completed native call of tenant `a`."""
        checker = self.checker
        return next(
            (key, event)
            for key, event in reversed(checker.admissions.items())
            if key[0] == "a"
            and checker.get_result(key)["status"] == "completed"
            and not checker.is_restored(event)
            and predicate(event)
        )

    def append_copy(self, event, **changes):
        end = self.record["events"][-1]["end"]
        self.record["events"].append(
            copy.deepcopy(event) | {"start": end + 1, "end": end + 2} | changes
        )
        return self.record["events"][-1]

    def change_result(self, predicate=lambda event: True, **changes):
        key, _ = self.find_admission(predicate)
        for event in self.checker.requests:
            if get_program_key(event) == key[:2]:
                for call in (body := event.get("body", {})).get("results", [body]):
                    if call.get("call_id") == key[2] and call["sequence"]:
                        call.update(changes)

    def change_text(self, change):
        event = self.find_reply()
        event["text"] = change(event["text"])

    def change_service(self, change, has_lost_attempt=False):
        checker = self.checker
        for key, state in checker.final_states.items():
            calls = list(checker.final_results[key].values())
            if (
                key[1][0] == "p"
                and key[1][1].isdigit()
                and not any(map(checker.rejections.get, checker.program_operations[key]))
                and key not in checker.restored_programs
                and len(calls) == 1
                and all(
                    v[0]["time_unix_s"] > checker.upgraded_at + 60
                    for v in checker.attempts[key].values()
                )
                and (calls[0]["status"], calls[0]["model"]) == ("completed", "large")
                and calls[0]["attempt_count"] == 1 + has_lost_attempt
            ):
                service = state["attained_service"]
                return service.update(service_us=change(service["service_us"]))

    def find_page(self):
        return self.find_request(
            lambda e: (
                e["tenant"] == "a"
                and e.get("is_final")
                and "/p" in e["path"][12:14]
                and e["path"][14].isdigit()
                and len(e.get("body", {}).get("results", ())) > 2
            )
        )["body"]["results"]

    def find_run_start(self):
        operation = self.find_reply()["operation"]
        lines = (line for line in self.record["servers"] if line["operation"] == operation)
        return next(line for line in lines if line["event"] == "start")

    def repeat_run(self, delay_s, has_id=True):
        """Return the reply and the run of a call that now runs again, later than every fault."""
        checker, offset_s = self.checker, 10**4
        reply = self.find_reply(lambda event: event["token_count"] >= 100, has_id)
        [run] = checker.runs[operation := reply["operation"]].values()
        lines = [line for line in self.record["servers"] if line["operation"] == operation]
        for item in (run, *lines, *checker.operations[operation]):
            item |= {key: item[key] + offset_s for key in item.keys() & {"time", "start", "end"}}
        self.record["servers"] += [
            line | {"run": "second", "time": line["time"] + delay_s} for line in lines
        ]
        return reply, run

    def repeat_run_near_fault(self, action, offset_s, duration_s):
        """The fault hits the run's host, and starts `offset_s` after the run."""
        _, run = self.repeat_run(30)
        start, host = run["time"] + offset_s, self.checker.hosts[run["server"]]
        fault = {"kind": "fault", "node": host, "role": "host", "action": action}
        self.record["events"].append(fault | {"start": start, "end": start + duration_s})

    def repeat_run_for_retry(self, delay_s=1, gateway_action=None, end_offset_s=None):
        """A marked retry follows a timeout or a gateway's fault in mid-run, and had to join."""
        reply, run = self.repeat_run(delay_s, has_id=False)
        ended_at = run["time"] + 0.1 if end_offset_s is None else run["end"] + end_offset_s
        if gateway_action:
            fault = {"kind": "fault", "node": reply["gateway"], "role": "gw"}
            fault |= {"action": gateway_action, "start": ended_at, "end": ended_at + 3}
            self.record["events"].append(fault)
        reply["is_marked"] = True
        timeout = {"status": 0, "is_done": False, "text": "", "has_clean_end": False}
        self.record["events"].append(reply | timeout | {"end": ended_at})
        self.record["events"][-1].pop("final_texts", None)

    def reject_follow_up(self):
        """A follow-up without an ID gets 429, and its resend ends the program."""
        checker = self.checker
        reply = self.find_reply(
            lambda e: checker.must_continue_program(e) and not e["tool_ids"], has_id=False
        )
        start = reply["start"] - 1
        self.reject_request(reply | {"program": None, "call": None}, start=start, end=start + 0.1)

    def hide_service_of_resent_call(self):
        """The server has worked more for a call without any ID, which took two requests."""
        checker = self.checker
        reply = self.find_request(
            lambda e: (
                e.get("is_done")
                and not (e["has_id"] or e["headers"])
                and len(checker.operations[e["operation"]]) > 1 == len(checker.runs[e["operation"]])
                and get_program_key(e) in checker.final_states
            )
        )
        for line in self.record["servers"]:
            if line["operation"] == reply["operation"] and line["event"] == "start":
                line["prompt_tokens"] += 10**8

    def run_rejected_call(self):
        operations = self.checker.operations
        event = self.find_request(lambda e: is_rejected(e) and len(operations[e["operation"]]) == 1)
        line = self.find_run_start() | {"run": "second", "operation": event["operation"]}
        self.record["servers"].append(line)

    def delay_tokens(self, delay_s=10**6, raised_after_s=math.inf):
        """From `raised_after_s` after the admission on, the published bound covers the delay."""
        key, admission = self.find_admission(lambda event: event["status"] == 202)
        for event in self.checker.all_requests:
            is_raised = event["end"] > admission["end"] + raised_after_s
            if is_raised and "worst_case_bound_s" in event.get("body", {}):
                event["body"]["worst_case_bound_s"] = 10**7
        for lines in self.checker.attempts[key[:2]].values():
            for line in lines:
                line["time_unix_s"] += delay_s

    def expire_program(self):
        self.record["events"].append({"kind": "retention", "retention_s": 10**6, "end": 0})
        self.append_copy(self.find_admission()[1], status=410)

    def share_cache_salt(self):
        for line in self.record["servers"]:
            line["salt"] = "shared"

    def reject_request(self, event, **changes):
        self.append_copy(event, status=429, retry_after="1", is_done=False, text="", **changes)

    def get_final_usage(self):
        rows = self.find_request(lambda e: e["path"] == "/v1/usage")["body"]["tenants"]
        return next(row for row in rows if row["tenant"] == "a")


def is_stream(event):
    return event["is_stream"]


# By the rule that must report it, and after " / " the variant.
DEFECTS = {
    "No process exits by itself": lambda p: p.record["events"].append({"kind": "exit"}),
    "No process logs a traceback": lambda p: p.record["tracebacks"].append("sch00.log"),
    "No log has a prompt or an output": lambda p: p.record["leaks"].append("sch00.log"),
    "P1 no program expires early": lambda p: p.expire_program(),
    "P1 410 after a deletion": lambda p: p.append_copy(
        p.find_request(
            lambda e: e["method"] == "DELETE" and e["status"] == 200 and "program" not in e
        ),
        method="GET",
        status=404,
    ),
    "P1 410 only after a deletion": lambda p: p.append_copy(p.find_admission()[1], status=410),
    "P1 a call runs in one program": lambda p: p.record["ledger"].append(
        next(line for line in p.record["ledger"] if line["call_id"][0] == "k")
        | {"program_id": "other"}
    ),
    "P1 a final call does not change": lambda p: p.append_copy(
        p.find_request(lambda e: e.get("body", {}).get("sequence"))
    )["body"].update(finish_reason="other"),
    "P1 a final call does not run again": lambda p: p.repeat_run(12),
    "P1 a reply equals the stored result": lambda p: p.change_text(lambda text: text[:-1] + "!"),
    "P1 an ID with another body is refused": lambda p: p.append_copy(
        p.find_admission()[1], is_altered=True
    ),
    "P1 an admitted call is stored": lambda p: p.find_page().pop(),
    "P1 replies of one call are equal": lambda p: p.append_copy(p.find_reply(), tool_ids=["other"]),
    "P2 a call follows its dependencies": lambda p: p.change_result(
        lambda e: e["dependencies"], sequence=-1
    ),
    "P2 sequence numbers have no gap": lambda p: p.find_page().pop(1),
    "P3 service covers the ledgers": lambda p: p.change_service(lambda value: value - 1),
    "P3 service covers the servers' logs": lambda p: p.change_service(lambda value: value - 5),
    "P3 service covers the servers' logs / resent": lambda p: p.hide_service_of_resent_call(),
    "P4 429 and 503 have Retry-After": lambda p: p.find_request(
        lambda e: e["status"] == 429
    ).update(retry_after=None),
    "P4 a rejected call does not run": lambda p: p.run_rejected_call(),
    "P4 all calls end after the faults": lambda p: p.checker.events["drain"][0].update(
        pending_count=1
    ),
    "P4 all calls end after the faults / late": lambda p: p.checker.events["drain"][0].update(
        work_deadline=0
    ),
    "P4 an admitted call is not rejected": lambda p: p.reject_request(p.find_reply()),
    "P4 every admitted call becomes final": lambda p: next(
        iter(p.checker.final_states.values())
    ).update(open_calls=[{}]),
    "P4 no other error than a documented one": lambda p: p.append_copy(
        p.find_admission()[1], status=500, body={}
    ),
    "P4 only a client or three errors end a call early": lambda p: p.change_result(
        status="cancelled", error="overload"
    ),
    "P4 only a new program gets 429": lambda p: p.reject_request(
        p.find_admission(lambda e: e["dependencies"])[1]
    ),
    "P4 only a new program gets 429 / follow-up": lambda p: p.reject_follow_up(),
    "P5 a program gets a token within the bound": lambda p: p.delay_tokens(),
    "P5 a program gets a token within the bound / raised": lambda p: p.delay_tokens(1000, 0),
    "P5 a program gets a token within the bound / excessive": lambda p: p.delay_tokens(10**6, -60),
    "Charge equals the servers' logs": lambda p: p.change_service(lambda value: value + 5),
    "Charge is exact without a lost attempt": lambda p: p.change_service(lambda value: value + 1),
    "Charge of a lost attempt is at most its grant": lambda p: p.change_service(
        lambda value: value + p.checker.max_ceiling_us + 10**6, True
    ),
    "Rerun only after a fault or a preemption": lambda p: p.repeat_run(3),
    "Rerun only after a fault or a preemption / earlier": lambda p: p.repeat_run_near_fault(
        "kill", -10, 5
    ),
    "Rerun only after a fault or a preemption / later": lambda p: p.repeat_run_near_fault(
        "kill", 20, 5
    ),
    "Rerun only after a fault or a preemption / short": lambda p: p.repeat_run_near_fault(
        "pause", 0.5, 1.2
    ),
    "Rerun without an ID only after a fault or a lost reply": lambda p: p.repeat_run(3, False),
    "Rerun without an ID only after a fault or a lost reply / retry": lambda p: (
        p.repeat_run_for_retry()
    ),
    "Rerun without an ID only after a fault or a lost reply / kill": lambda p: (
        p.repeat_run_for_retry(3, "kill")
    ),
    "Rerun without an ID only after a fault or a lost reply / pause": lambda p: (
        p.repeat_run_for_retry(3, "pause")
    ),
    "Rerun without an ID only after a fault or a lost reply / timeout": lambda p: (
        p.repeat_run_for_retry(3, end_offset_s=-0.7)
    ),
    "Rerun overlaps only after a cut-off": lambda p: p.repeat_run(0.1),
    "Stream deltas equal the final event": lambda p: p.find_reply(
        lambda e: "final_texts" in e
    ).update(final_texts={"text": ""}),
    "Stream ends in a result or an error": lambda p: p.find_reply(is_stream).update(is_done=False),
    "Stream of a repeat is a prefix of the result": lambda p: p.append_copy(
        p.find_reply(is_stream), is_done=False, text="other.g"
    ),
    "Stream text is one run's output for this call": lambda p: p.change_text(
        lambda text: text + "x"
    ),
    "Stream reasoning and arguments are those of the text": lambda p: p.find_reply().update(
        reasoning="other"
    ),
    "Stream text is whole": lambda p: p.change_text(lambda text: text.rpartition(" ")[0]),
    "The server got the client's conversation": lambda p: p.find_reply(
        lambda e: e["api"] == "chat"
    ).update(digest="other"),
    "Servers see their own tool call IDs": lambda p: p.find_run_start().update(
        foreign_tool_ids=["P-x"]
    ),
    "Models: a reply names the selected model": lambda p: p.find_reply(
        lambda e: e["model"] == "large"
    ).update(reported_model="small"),
    "Models: the named model wrote the text": lambda p: p.change_text(
        lambda text: text.replace("-", "-x", 1)
    ),
    "Programs: a header names the program": lambda p: p.find_reply(
        lambda e: "X-Program-Id" in e["headers"]
    ).update(program="other"),
    "Programs: a follow-up continues its program": lambda p: p.find_reply(
        lambda e: e["continues_program"]
    ).update(previous_program="other"),
    "Two clients without an ID get two samples": lambda p: p.append_copy(
        p.find_request(lambda e: e.get("is_done") and not e["has_id"] and e["method"] == "POST")
    ),
    "Batch: the first call selects the class": lambda p: [
        state.update(service_class="batch") for state in p.checker.final_states.values()
    ],
    "Tenants cannot read another's program": lambda p: p.find_request(
        lambda e: e.get("is_foreign")
    ).update(status=200),
    "Tenants have their own cache salts": lambda p: p.share_cache_salt(),
    "Usage does not decrease": lambda p: p.get_final_usage().update(prompt_tokens=0),
    "Usage is the sum of the results": lambda p: p.get_final_usage().update(output_tokens=10**9),
}


def detect_defect(name, record, checker):
    """Run this in a forked process, whose record is a copy. It exits with 0 after a detection."""
    DEFECTS[name](Planter(record, checker))
    rule = name.partition(" / ")[0]
    sys.exit(len(Checker(record).violations[rule]) <= len(checker.violations.get(rule, ())))


def find_undetected_rules(record, checker):
    """A rule that has no planted defect counts as undetected."""

    def run_process(rule):
        arguments = (rule, record, checker)
        process = multiprocessing.get_context("fork").Process(target=detect_defect, args=arguments)
        process.start()
        return rule, process

    undetected_rules, rules = sorted(checker.counts.keys() - DEFECTS.keys()), list(DEFECTS)
    for index in range(0, len(rules), PROCESS_COUNT):
        for rule, process in list(map(run_process, rules[index : index + PROCESS_COUNT])):
            process.join()
            undetected_rules += [rule] * bool(process.exitcode)
    print(f"{len(DEFECTS)} planted defects; undetected: {undetected_rules}")
    return undetected_rules
