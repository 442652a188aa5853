"""Installs the chart in a new namespace of the current kubeconfig's cluster, and operates it.

A client pod streams from mock servers throughout, checks every answer and retries nothing. The run
fails if a call does, if `plas status` does after a step, or if a role logs an error. The namespace
is deleted at the end.
"""

import argparse
import secrets
import sys
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from tests.kubernetes import measurements
from tests.kubernetes.namespace import Namespace, StepError, wait_until
from tests.kubernetes.scenario import Scenario

STEPS = (
    "install",
    "scale_servers",
    "roll_servers",
    "roll_gateways",
    "roll_engine_hosts",
    "roll_schedulers",
    "roll_stores",
    "evict_pods",
    "scale_roles",
    "rotate_keys",
    "add_cell",
)
UPGRADE_STEPS = ("upgrade", "roll_back", "upgrade", "finalize")
MIN_CALL_COUNT_AFTER_STEP = 30


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.kubernetes", description=__doc__)
    parser.add_argument("image", help="REPOSITORY:TAG, built from deploy/Containerfile")
    parser.add_argument("--next-tag", help="the tag of the next release, to test an upgrade to it")
    parser.add_argument("--tls", action="store_true", help="encrypt all traffic")
    parser.add_argument("--dns", action="store_true", help="discover the servers by DNS")
    parser.add_argument("--postgres", action="store_true", help="use a separate PostgreSQL pod")
    parser.add_argument("--values", action="append", default=[], help="a file of further values")
    parser.add_argument("--steps", nargs="+", choices=(*STEPS, *UPGRADE_STEPS), metavar="STEP")
    parser.add_argument("--namespace", help="use this existing namespace, and do not delete it")
    parser.add_argument("--log-directory", type=Path, default=Path("build/kubernetes"))
    options = parser.parse_args()
    if ":" not in options.image.rpartition("/")[2]:
        parser.error(f"image must have a tag: {options.image}")
    options.steps = options.steps or STEPS + UPGRADE_STEPS * bool(options.next_tag)
    if not options.next_tag and not set(options.steps).isdisjoint(UPGRADE_STEPS):
        parser.error(f"the steps {sorted(set(UPGRADE_STEPS))} require --next-tag")
    return options


def run_steps(scenario: Scenario, steps: list[str]) -> bool:
    """Return whether no call has failed, and no role has logged an error."""
    directory = scenario.namespace.log_directory

    def count_calls() -> int:
        return len(measurements.read_calls(directory))

    first_index = start_index = count_calls()
    for step in steps:
        print(f"{time.strftime('%X')} {step}", flush=True)
        started_at = time.monotonic()
        getattr(scenario, step)()
        scenario.namespace.wait_for_rollouts()
        duration_s = time.monotonic() - started_at
        scenario.fetch_status()
        end_index = count_calls() + MIN_CALL_COUNT_AFTER_STEP
        wait_until(lambda end_index=end_index: count_calls() >= end_index, "further calls end")
        calls = measurements.read_calls(directory)[start_index:]
        start_index += len(calls)
        print(f"    {duration_s:.0f} s; {measurements.describe_calls(calls)}", flush=True)
        for error in sorted({call["error"] for call in calls} - {""})[:10]:
            print(f"    {error}", flush=True)
    calls = measurements.read_calls(directory)[first_index:]
    print(f"total: {measurements.describe_calls(calls)}")
    for name, values in measurements.measure_servers(directory).items():
        print(f"{name}:", *(f"{value:.2g}" for value in sorted(values)))
    for error in (logged_errors := measurements.list_logged_errors(directory)):
        print(error)
    return not logged_errors and not any(call["error"] for call in calls)


def main() -> int:
    options = parse_arguments()
    name = options.namespace or f"plas-test-{secrets.token_hex(3)}"
    namespace, is_finished = Namespace(name, options.log_directory / name), threading.Event()
    namespace.log_directory.mkdir(parents=True, exist_ok=True)

    def follow_logs() -> None:
        while not is_finished.wait(2):
            with suppress(StepError):
                namespace.follow_logs()

    with ExitStack() as stack:
        context = namespace.run_kubectl("config", "current-context").strip()
        print(f"context {context}, namespace {name}, logs in {namespace.log_directory}")
        if not options.namespace:
            namespace.run_kubectl("create", "namespace", name)
            stack.callback(namespace.run_kubectl, "delete", "namespace", name, "--wait=false")
        stack.callback(namespace.stop_followers)
        namespace.follow_logs("--tail=0")
        (thread := threading.Thread(target=follow_logs)).start()
        stack.callback(thread.join)
        stack.callback(is_finished.set)
        return 0 if run_steps(Scenario(namespace, options), options.steps) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except StepError as error:
        sys.exit(str(error))
