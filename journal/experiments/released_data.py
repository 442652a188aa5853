"""Opens the data and the backup that releases have written, and compares every answer.

    git archive COMMIT src | tar -x -C RELEASE
    python journal/experiments/released_data.py sqlite|postgres|URL DIRECTORY 0.4=RELEASE/src

Several releases write to one directory in turn. Each uses two cells per model, four tenants and,
where it has them, a resize and three models, one of which it retires. The last takes a backup and
is killed with open calls. This code then opens the data with `plas up`, after killed starts and
with separately started roles, and restores both kinds of backup. A URL gets only the first check.
"""

import contextlib
import itertools
import json
import os
import random
import secrets
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import httpx
import psutil

from plas.deploy.local import LocalCluster
from plas.runtime.children import PLAS_COMMAND

TENANTS = ("acme", "beta", "busy", "gone")
"""Only `busy` has open calls, so the usage of the others must not change. `gone` is deleted."""
COPY_COUNT = 4
OPEN_OUTPUT_TOKENS = 20_000
TIME_SCALE = 50.0

store, directory = sys.argv[1], Path(sys.argv[2])
sources = dict(argument.split("=") for argument in sys.argv[3:])
settings = directory / "settings.toml"
options = "--engines", 16, "--cells", 2, "--shards", 2, "--store", store, "--config", settings
client = httpx.Client(trust_env=False, limits=httpx.Limits(max_keepalive_connections=0))
differences = Counter()


class Request(NamedTuple):
    tenant: str
    method: str
    path: str
    body: dict | None = None
    headers: dict = {}
    first_id: str | None = None
    """The `id` of its first reply, which a release between the writer and this one can change."""

    def send(self, url, timeout_s=120):
        headers = {"Authorization": f"Bearer {self.tenant}-key"} | self.headers
        return client.request(
            self.method, url + self.path, json=self.body, headers=headers, timeout=timeout_s
        )


USAGE_REQUEST = Request("operator", "GET", "/v1/usage")


class History:
    """What clients have sent. Each request of `repeats` must keep its answer."""

    def __init__(self):
        self.repeats, self.open_calls, self.follow_ups = [], [], []
        self.merged_programs, self.answers, self.usage = [], [], None

    def submit(self, url, request):
        reply = request.send(url)
        assert reply.is_success, (request, reply.text)
        self.repeats.append(request._replace(first_id=reply.json().get("id")))
        if program_id := reply.headers.get("X-Program-Id"):
            path = f"/v1/programs/{program_id}/calls/{reply.headers['X-Call-Id']}"
        else:
            path = request.path.partition("?")[0]
        model = request.body.get("model")
        query = f"?model={model}" if model in ("large", "small", "old") else ""
        self.repeats.append(Request(request.tenant, "GET", path + query))
        return reply

    def add_follow_up(self, url, request):
        """Run `request` as the call `past`. As `next`, it must later get as long a prompt."""
        usage = self.submit(url, request).json()["usage"]
        expected = {key: usage[key] for key in usage.keys() & {"prompt_tokens", "input_tokens"}}
        headers = {key: text.replace("past", "next") for key, text in request.headers.items()}
        path = request.path.replace("/past", "/next")
        body = request.body | ({"model": "large"} if request.body.get("model") == "old" else {})
        request = request._replace(path=path, body=body, headers=headers)
        if request.tenant != "gone":
            self.follow_ups.append((request, {"status": "completed", "usage": expected}))


def write_settings(has_models, is_retired=True):
    keys = ", ".join(f'{tenant}-key = "{tenant}"' for tenant in TENANTS)
    text = f'[auth]\noperator_keys = ["operator-key"]\napi_keys = {{{keys}}}\n'
    if has_models:
        alias = 'aliases = ["agent"]\n'
        text += f"[models.large]\n{alias * is_retired}[models.small]\n[models.old]\n"
        text += "retired = true\n" if is_retired else alias
    settings.write_text(text)


def run_plas(*arguments):
    result = subprocess.run([*PLAS_COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == 0, (arguments, result.stdout, result.stderr)


def build_call(tenant, program, call, model, output_tokens=5, wait_s=100, **fields):
    body = fields | {
        "messages": [{"role": "user", "content": f"{tenant} {program} {call} é " * 150}],
        "max_tokens": output_tokens,
        "simulation": {"output_tokens": output_tokens},
    }
    path = f"/v1/programs/{program}/calls/{call}?wait_s={wait_s}"
    return Request(tenant, "PUT", path, body | ({"model": model} if model else {}))


def build_completion(tenant, route, text, model, headers, output_tokens=9, **fields):
    body = {"model": model or "any", "simulation": {"output_tokens": output_tokens}} | fields
    if route == "responses":
        body["input"] = text
    else:
        body |= {"messages": [{"role": "user", "content": text}], "max_tokens": output_tokens}
    return Request(tenant, "POST", f"/v1/{route}", body, headers)


def write_programs(url, history, tenant, name, model):
    """Write one program of each kind. Tenants use the same IDs with different prompts."""
    for kind in ("active", "finished", "deleted", "cancelled"):
        program = f"{name}-{kind}"
        path = f"/v1/programs/{program}"
        history.submit(url, build_call(tenant, program, "c0", model))
        history.submit(url, build_call(tenant, program, "c1", model, parent="c0"))
        if kind == "active":
            tools = {"tools": [{"type": "function", "function": {"name": "run"}}]}
            request = build_call(tenant, program, "large", model, parent="c0", **tools)
            request.body["messages"][0]["content"] = secrets.token_hex(15_000)
            tool_call = {"name": "run", "arguments": {"text": secrets.token_hex(20)}}
            request.body.update(max_tokens=99, simulation={"tool_calls": [tool_call]})
            history.submit(url, request)
            history.add_follow_up(url, build_call(tenant, program, "past-2", model, parent="large"))
            history.add_follow_up(url, build_call(tenant, program, "past", model, parent="c1"))
        elif kind == "cancelled":
            history.submit(url, build_call(tenant, program, "c2", model, OPEN_OUTPUT_TOKENS, 0))
            Request(tenant, "POST", f"{path}/calls/c2/cancel").send(url).raise_for_status()
        else:
            method, suffix = ("DELETE", "") if kind == "deleted" else ("POST", "/finish")
            Request(tenant, method, path + suffix).send(url).raise_for_status()
            if max(sources) != "0.3" or model not in ("old", "agent"):  # 0.3.0 would run this call.
                history.repeats.append(build_call(tenant, program, "refused", model))
        history.repeats += [Request(tenant, "GET", path), Request(tenant, "GET", f"{path}/results")]
    for route in ("chat/completions", "messages", "responses"):
        for header in ("X-Program-Id", "X-Session-Id", "X-Unused"):
            for kind in ("kept", "deleted"):
                text = f"{name}-{route[:4]}-{header}-{kind}"
                headers = {header: text, "X-Call-Id": "c"}
                request = build_completion(tenant, route, f"{tenant} {text}", model, headers)
                reply = history.submit(url, request)
                if kind == "deleted":
                    path = f"/v1/programs/{reply.headers['X-Program-Id']}"
                    Request(tenant, "DELETE", path).send(url).raise_for_status()
                elif route == "responses":
                    parent = {"previous_response_id": reply.json()["id"]}
                    headers = headers | {"X-Call-Id": "past"}
                    request = build_completion(tenant, route, "Go on.", model, headers, **parent)
                    history.add_follow_up(url, request)


def write_programs_of_two_models(url, history, tenant, name):
    for kind in ("distinct", "duplicate", "deleted", "finished"):
        program = f"{name}-mixed-{kind}"
        path = f"/v1/programs/{program}"
        for index, model in enumerate(("large", "small", "old", "large")):
            call = "c0" if kind == "duplicate" and index < 3 else f"c{index}"
            history.submit(url, build_call(tenant, program, call, model))
        if kind in ("deleted", "finished"):
            method, suffix = ("DELETE", "") if kind == "deleted" else ("POST", "/finish")
            Request(tenant, method, f"{path}{suffix}?model=small").send(url).raise_for_status()
        history.repeats.append(Request(tenant, "GET", path))
        if tenant != "gone":
            history.merged_programs.append(Request(tenant, "GET", f"{path}/results"))
        history.add_follow_up(url, build_call(tenant, program, "past", "large", parent="c3"))
    for model in ("large", "small"):
        headers = {"X-Program-Id": f"{name}-mixed-responses", "X-Call-Id": "c"}
        text = model * (9 if model == "large" else 90)
        reply = history.submit(url, build_completion(tenant, "responses", text, model, headers))
        headers = headers | {"X-Call-Id": f"past-{model}"}
        parent = {"previous_response_id": reply.json()["id"]}
        request = build_completion(tenant, "responses", "Go on.", "large", headers, **parent)
        history.add_follow_up(url, request)


def open_calls(url, history, name, model):
    """Start a native call, a call that waits for it, and a chat completion whose client leaves."""
    program = f"{name}-open"
    build_call("busy", program, "c0", model).send(url).raise_for_status()
    for request in (
        build_call("busy", program, "c1", model, OPEN_OUTPUT_TOKENS, 0, parent="c0"),
        build_call("busy", program, "c2", model, 5, 0, parent="c1"),
    ):
        assert request.send(url).status_code == 202
        history.open_calls.append((request.path.partition("?")[0], request.body["max_tokens"]))
    headers = {"X-Program-Id": f"{program}-chat", "X-Call-Id": "c"}
    request = build_completion("busy", "chat/completions", name, model, headers, OPEN_OUTPUT_TOKENS)
    with contextlib.suppress(httpx.ReadTimeout):
        request.send(url, timeout_s=3)
    history.open_calls.append((f"/v1/programs/{program}-chat/calls/c", OPEN_OUTPUT_TOKENS))


def run_concurrently(function, items):
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(function, items))


def read_answers(url, requests):
    def read_answer(request):
        reply = request.send(url)
        body = reply.json()
        if not reply.is_success:
            body = {"code": body["error"].get("code")}
        return {"http_status": reply.status_code, **body}

    return run_concurrently(read_answer, requests)


def list_differences(expected, actual, path=""):
    """Yield each value of `expected` that `actual` lacks. Further fields are allowed."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        for key, value in expected.items():
            yield from list_differences(value, actual.get(key), f"{path}.{key}")
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        for pair in zip(expected, actual, strict=True):
            yield from list_differences(*pair, f"{path}[]")
    elif expected != actual:
        yield path, expected, actual


def report_differences(stage, request, expected, actual):
    if request.first_id and "id" in expected:
        expected = expected | {"id": request.first_id}
    for path, *values in list_differences(expected, actual):
        if path in (".created", ".created_at", ".output[].id") and min(sources) < "0.4":
            continue  # See "Earlier releases" in docs/promises.md.
        if path == ".sequence" and "-mixed-" in request.path:
            continue  # `check_fleet` checks the new numbers.
        key = stage, request.method, request.path.split("/")[2], path
        differences[key] += 1
        if differences[key] <= 2:
            print(f"{stage}: {request.tenant} {request.method} {request.path}", request.headers)
            print(f"    {path}: {values[0]!r:.200} became {values[1]!r:.200}")


def write_release(cluster, history, release):
    url, has_models = cluster.url, release >= "0.3"
    is_first_with_models = has_models and release == min(r for r in sources if r >= "0.3")
    models = ["large", "small"] if has_models else [None]
    jobs = [
        (tenant, f"r{release}-{model}-{index}", model)
        for tenant in TENANTS
        for model in models + ["old", "agent"] * is_first_with_models
        for index in range(COPY_COUNT // len(models))
    ]
    run_concurrently(lambda job: write_programs(url, history, *job), jobs)
    if is_first_with_models:
        for tenant, name, model in jobs:
            if model == "large":
                write_programs_of_two_models(url, history, tenant, name)
        write_settings(has_models)
        run_plas("reload", "--data-dir", cluster.data_dir)
    if release != "0.1":
        model = ("--model", "small") * has_models
        run_plas("resize", "--data-dir", cluster.data_dir, *model, "--shards", 3)
    if has_models:
        while Request("operator", "DELETE", "/v1/tenants/gone").send(url).status_code == 202:
            time.sleep(1)


def open_calls_of_models(url, history, release):
    models = ["large", "small"] if release >= "0.3" else [None]
    jobs = [(f"{model}-{index}", model) for model in models for index in range(COPY_COUNT)]
    run_concurrently(lambda job: open_calls(url, history, *job), jobs)
    if history.usage:
        (busy,) = (totals for totals in history.usage["tenants"] if totals["tenant"] == "busy")
        by_model = [totals for totals in busy.get("models", ()) if totals["model"] in models]
        for totals, job_count in ((busy, len(jobs)), *((item, COPY_COUNT) for item in by_model)):
            totals["call_count"] += 4 * job_count
            totals["output_tokens"] += (2 * OPEN_OUTPUT_TOKENS + 10) * job_count
            del totals["prompt_tokens"], totals["cached_tokens"], totals["service_us"]


def back_up_stores(cluster, backup):
    """Back up one store of each cell into a subdirectory with the name of its data directory."""
    backup.mkdir()
    for cell, entry in {e["cell"]: e for e in cluster.read_processes("store")}.items():
        name = Path(entry["data_dir"]).name
        arguments = ["--config", cluster.config_path, "--data-dir", entry["data_dir"]]
        arguments += ["--cell", cell, *("--member", name) * (store == "postgres")]
        run_plas("store", *arguments, "--backup-to", backup / name)


def read_command(pid):
    return [word for word in psutil.Process(pid).cmdline() if word != "--ignore-unlisted-cells"]


def kill_descendants():
    processes = psutil.Process().children(recursive=True)
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            while process.status() != psutil.STATUS_ZOMBIE:
                time.sleep(0.01)


@contextlib.contextmanager
def start_roles(commands, data, url, admin_commands):
    """Start the stores, run `admin_commands`, and start the other roles."""
    config = data / "cluster.toml"
    config.write_text(config.read_text().replace("time_scale = 1.0", f"time_scale = {TIME_SCALE}"))
    with (directory / "roles.log").open("a") as log:
        try:
            for is_store in (True, False):
                for role, command in commands:
                    if (role == "store") == is_store:
                        ledger = ["--ledger-dir", data / "ledger"] * (role == "engine")
                        subprocess.Popen(command + ledger, stdout=log, stderr=log)
                for arguments in admin_commands * is_store:
                    run_plas(*arguments, "--config", config)
            status = [*PLAS_COMMAND, "status", "--url", url, "--api-key", "operator-key"]
            deadline = time.monotonic() + 120
            while (result := subprocess.run(status, capture_output=True, text=True)).returncode:
                assert time.monotonic() < deadline, result
                time.sleep(1)
            yield
        finally:
            kill_descendants()


def check_fleet(stage, url, data, history):
    for path, output_tokens in history.open_calls:
        request = Request("busy", "GET", f"{path}?wait_s=110")
        expected = {"status": "completed", "usage": {"output_tokens": output_tokens}}
        report_differences(stage, request, expected, request.send(url).json())
    answers = read_answers(url, history.repeats)
    for request, *pair in zip(history.repeats, history.answers, answers, strict=True):
        report_differences(stage, request, *pair)
    for request in history.merged_programs:
        calls = request.send(url).json()["results"]
        numbers = [call["sequence"] for call in calls]
        assert len(calls) >= 4 and numbers == sorted(set(numbers)), (request, calls)
    if history.usage:
        report_differences(stage, USAGE_REQUEST, history.usage, USAGE_REQUEST.send(url).json())
    ledger_paths = {
        "/v1/programs/{program_id}/calls/{call_id}".format(**json.loads(line))
        for ledger in data.glob("ledger/*.jsonl")
        for line in ledger.read_text().splitlines()
    }
    assert ledger_paths == {path for path, _ in history.open_calls}, ledger_paths
    print(f"{stage}: compared {len(answers)} answers; only the {len(ledger_paths)} open calls ran")


def check_follow_ups(stage, url, history):
    def check_follow_up(follow_up):
        request, expected = follow_up
        report_differences(stage, request, expected, request.send(url).json())

    run_concurrently(check_follow_up, history.follow_ups)


def interrupt_upgrade(data):
    """Kill `plas up` at ever later moments, until a start has become ready."""
    command = [*PLAS_COMMAND, "up", "--port", 0, "--data-dir", data, *options]
    log_path = directory / "interrupted.log"
    for kill_count in itertools.count(1):
        with log_path.open("w") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        deadline = time.monotonic() + 1.3**kill_count
        while time.monotonic() < deadline and "migrating" not in log_path.read_text():
            time.sleep(0.01)
        time.sleep(random.uniform(0, 0.3 * kill_count))
        assert process.poll() is None, log_path.read_text()
        kill_descendants()
        if "ready http" in log_path.read_text():
            return print(f"killed {kill_count} starts")


def check_launcher(stage, data, history):
    with LocalCluster(data, *options, "--ledger", "--time-scale", TIME_SCALE) as cluster:
        check_fleet(stage, cluster.url, data, history)
        run_plas("resize", "--data-dir", data, "--cells", 3)
        check_fleet(f"{stage}, resized", cluster.url, data, history)
        check_follow_ups(stage, cluster.url, history)


def main():
    history = History()
    data, copy, backup, store_backups = (
        directory / name for name in ("data", "copy", "backup", "store-backups")
    )
    for release, source in sources.items():
        write_settings(release >= "0.3", is_retired=release > "0.3" and "0.3" in sources)
        with patch.dict(os.environ, PYTHONPATH=source), LocalCluster(data, *options) as cluster:
            url = cluster.url
            write_release(cluster, history, release)
            if release == max(sources):
                history.answers = read_answers(url, history.repeats)
                print(dict(Counter(answer["http_status"] for answer in history.answers)))
                if release != "0.1":
                    history.usage = USAGE_REQUEST.send(url).raise_for_status().json()
                open_calls_of_models(url, history, release)
                if "://" not in store:
                    back_up_stores(cluster, store_backups)
                    if release != "0.1":
                        run_plas("backup", "--data-dir", data, backup)
                commands = [(role, read_command(pid)) for role, pid in cluster.read_pids()]
                kill_descendants()
    subprocess.run(["cp", "-a", data, copy], check=True)
    migration = [("migrate",)] * (release >= "0.3")

    def reset_data():
        shutil.rmtree(data)
        subprocess.run(["cp", "-a", copy, data], check=True)

    check_launcher("data", data, history)
    if "://" in store:
        return
    reset_data()
    interrupt_upgrade(data)
    check_launcher("interrupted", data, history)
    reset_data()
    with start_roles(commands, data, url, migration):
        check_fleet("data, separate roles", url, data, history)
        check_follow_ups("data, separate roles", url, history)
    reset_data()
    for path in data.glob("store-*"):
        shutil.rmtree(path)
    for path in store_backups.iterdir():
        if release == "0.1":
            path.rename(data / path.name)
        else:
            run_plas("restore", "--data-dir", data / path.name, path)
    with start_roles(commands, data, url, [("recover", "--accept-loss"), *migration]):
        check_fleet("backups of stores", url, data, history)
        check_follow_ups("backups of stores", url, history)
    if release != "0.1":
        run_plas("restore", "--data-dir", directory / "restored", backup)
        check_launcher("backup", directory / "restored", history)


main()
sys.exit(f"differences: {dict(differences)}" if differences else 0)
