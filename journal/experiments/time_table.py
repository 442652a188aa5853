"""Run `plas bench` on the replicated store, and show where its time and its bytes go.

python journal/experiments/time_table.py DIR BENCH_OPTION...

DIR must not exist, and is removed at the end. See journal/call-rate-limit.md. It also runs with
0.4.0. The benchmark's processes import this file, and log the events of one program in 32.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from zlib import crc32

PHASES = ("request", "admission", "host", "result", "reply")
STALL_S = 0.1
WAITS_QUERY = """
SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity
WHERE backend_type = 'client backend' AND state = 'active' AND pid <> pg_backend_pid()
"""
WAL_QUERY = """
SELECT coalesce(regexp_replace(replace(class.relname, coalesce(parent.oid, 1)::text,
    coalesce(parent.relname, '')), '_\\d+|pg_', '', 'g'), 'other'),
    sum(record_length - block_fpi_length), sum(block_fpi_length)
FROM pg_get_wal_block_info(%s::pg_lsn, %s::pg_lsn, false) AS block
LEFT JOIN pg_class AS class USING (relfilenode)
LEFT JOIN pg_class AS parent ON parent.oid::text = substring(class.relname, 'toast_(\\d+)')
WHERE block_id = 0 GROUP BY 1 ORDER BY 2 DESC
"""
BYTES_QUERY = """
SELECT 'WAL', pg_current_wal_lsn() - '0/0'
UNION ALL SELECT 'full pages', wal_fpi * 8192 FROM pg_stat_wal
UNION ALL SELECT 'commits', xact_commit FROM pg_stat_database WHERE datname = 'plas'
UNION ALL SELECT regexp_replace(relname, '_\\d+$', '') || kind, size FROM pg_class, LATERAL (VALUES
    ('', pg_table_size(oid)), (' index', pg_indexes_size(oid))) AS sizes (kind, size)
WHERE relkind = 'r' AND relnamespace = 'plas_cell_0'::regnamespace
"""


def install_probes(directory):
    """Log when a sampled call leaves and reaches its client and its scheduler, and each stall."""
    from plas.bench.live.native import NativeSession
    from plas.protocol import rpc

    def log_event(*fields):
        if fields[0]:
            os.write(log, json.dumps([time.time(), *fields]).encode() + b"\n")

    def get_key(program_id, call_id):
        return crc32(program_id.encode()) % 32 == 0 and f"{program_id} {call_id}"

    def restart_stall_timer():
        signal.setitimer(signal.ITIMER_REAL, STALL_S)
        if stall:
            role = next(
                (r for r in ("scheduler", "gateway", "engine") if r in sys.orig_argv), "client"
            )
            times_s = time.time() - marks[0], time.thread_time() - marks[1]
            log_event("stall", f"{role} {stall.pop()} cpu {times_s[1]:.2f}", times_s[0])
        marks[:] = time.time(), time.thread_time()

    def record_stall(_number, frame):
        stall[:] = ["<".join(item.name for item in traceback.extract_stack(frame)[:-3:-1])]

    async def send_call(session, call, messages):
        restart_stall_timer()
        log_event(key := get_key(session.program_id, call.call_id), 0, 0)
        answer = await original_send_call(session, call, messages)
        log_event(key, 5, (answer.timing.shard_queue_s + answer.timing.engine_s) / 40)
        return answer

    def receive_messages(server, connection, messages):
        for message in messages:
            if type(message) is Submit and (key := get_key(message.program_id, message.call_id)):
                keys[connection, message.request_id] = key
                log_event(key, 1, 0)
            elif type(message) is ReportFrame:
                for report in message.reports:
                    if type(report) is Finished and report.attempt_id in keys:
                        log_event(keys.pop(report.attempt_id), 3, 0)
        original_receive_messages(server, connection, messages)

    def write_messages(connection, messages):
        restart_stall_timer()
        for message in messages:
            if type(message) is CallState and (connection, message.request_id) in keys:
                log_event(keys.pop((connection, message.request_id)), 4, 0)
            elif type(message) is CommandFrame:
                for item in message.commands:
                    if type(item) is Dispatch and (key := get_key(item.program_id, item.call_id)):
                        keys[item.attempt_id] = key
                        log_event(key, 2, 0)
        original_write_messages(connection, messages)

    async def try_commit(pipeline, batches):
        started_at = time.time()
        outcomes = await original_try_commit(pipeline, batches)
        log_event("commit", 0, time.time() - started_at)
        return outcomes

    keys, log = {}, os.open(f"{directory}/{os.getpid()}.events", os.O_WRONLY | os.O_CREAT)
    original_send_call, NativeSession.send_call = NativeSession.send_call, send_call
    stall, marks = [], []
    signal.signal(signal.SIGALRM, record_stall)
    original_write_messages = rpc.Connection._write_messages

    def write_unlogged_messages(connection, messages):
        restart_stall_timer()
        original_write_messages(connection, messages)

    rpc.Connection._write_messages = write_unlogged_messages
    if "scheduler" in sys.orig_argv:
        from plas.protocol.calls import CallState, Submit
        from plas.protocol.engines import Dispatch, Finished
        from plas.protocol.frames import CommandFrame, ReportFrame
        from plas.scheduler.server.driver import CommitPipeline, SchedulerServer

        original_receive_messages = SchedulerServer.receive_messages
        original_try_commit = CommitPipeline._try_commit
        SchedulerServer.receive_messages = receive_messages
        rpc.Connection._write_messages = write_messages
        CommitPipeline._try_commit = try_commit


def name_process(process):
    command = " ".join(process.cmdline())
    if command.startswith("postgres:"):
        match = re.search(
            r"walsender|walreceiver|startup|autovacuum|checkpointer|\w*writer", command
        )
        return "pg " + (match[0] if match else "backend")
    match = re.search(r"-m plas (gateway|scheduler|engine)", command)
    return match[1] if match else "client" if "multiprocessing" in command else "other"


def read_counters(root, connection):
    import psutil

    counters = Counter()
    for process in root.children(recursive=True):
        with suppress(psutil.Error, OSError):
            name, times = name_process(process), process.cpu_times()
            queue_ns = int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1])
            counters[name, "user"] += (times.user + times.children_user) * 1e6
            counters[name, "kernel"] += (times.system + times.children_system) * 1e6
            counters[name, "run queue"] += queue_ns / 1000
            counters[name, "bytes"] += process.io_counters().write_bytes
    for name, seconds in psutil.cpu_times()._asdict().items():
        counters["machine", name] = seconds
    counters["machine", "disk"] = psutil.disk_io_counters().write_bytes
    for name, size in connection.execute(BYTES_QUERY):
        counters["primary", name] += float(size)
    return counters


def read_wal_shares(connection, size_bytes):
    """Return each table's and index's share of the latest WAL."""
    connection.execute("CREATE EXTENSION pg_walinspect")
    [(end,)] = connection.execute("SELECT pg_current_wal_flush_lsn() - '0/0'")
    bounds = [f"{int(lsn) >> 32:X}/{int(lsn) % 2**32:X}" for lsn in (end - size_bytes, end)]
    shares = Counter()
    for name, record_bytes, page_bytes in connection.execute(WAL_QUERY, bounds):
        shares[name] = record_bytes / float(size_bytes)
        shares[f"{name} pages"] = page_bytes / float(size_bytes)
    return shares


def connect_to_primary(directory):
    import psycopg

    from plas.deploy.data_directory import CONFIG_FILE
    from plas.runtime.config import load_config
    from plas.store.postgres.replication import DATABASE, derive_credential

    config = load_config(directory / CONFIG_FILE)
    members = config.cells[0].store_members
    return psycopg.connect(
        host=",".join(member.host for member in members),
        port=",".join(str(member.postgres_port) for member in members),
        dbname=DATABASE,
        user="postgres",
        password=derive_credential(config, 0, "postgres"),
        target_session_attrs="primary",
        autocommit=True,
    )


def print_phases(directory, started_at, ended_at, waits):
    import numpy as np

    calls, commits_ms, stalls, slow_commits = defaultdict(dict), [], [], defaultdict(list)
    for path in directory.glob("*.events"):
        for at, key, index, duration_s in map(json.loads, path.read_text().splitlines()):
            if key == "stall":
                if started_at - 8 <= at < ended_at:
                    stalls.append((duration_s, at - duration_s - started_at, index))
            elif key != "commit":
                calls[key].setdefault(index, (at, duration_s, path))
            elif started_at <= at < ended_at:
                commits_ms.append(duration_s * 1000)
                if duration_s > STALL_S:
                    slow_commits[int(at - duration_s - started_at)].append((duration_s, at, path))
    for duration_s, at, text in sorted(stalls, reverse=True)[:4]:
        print(f"stall of {len(stalls)}: {at:.1f} +{duration_s:.2f} {text}")
    for items in sorted(slow_commits.values(), key=max, reverse=True)[:3]:
        duration_s, at, _ = max(items)
        names = Counter(n for t, ns in waits if at - duration_s < t < at for n in ns).most_common(3)
        print(f"slow commit {at - duration_s - started_at:.1f} +{duration_s:.2f}", end=" ")
        print(f"in {len({item[2] for item in items})} schedulers", *(f"{n} {c}" for n, c in names))
    rows, admissions_ms = [], defaultdict(list)
    for events in calls.values():
        if len(events) == 6 and started_at <= events[5][0] < ended_at:
            rows.append(np.diff([events[index][0] for index in range(6)]))
            rows[-1][2] -= events[5][1]
            admissions_ms[events[1][2]].append(rows[-1][1] * 1000)
    phases_ms = np.array(sorted(rows, key=sum)) * 1000
    items = (f"{len(ms)} {np.percentile(ms, 99):.0f}" for ms in admissions_ms.values())
    print("sampled calls and admission p99 by scheduler:", ", ".join(items))
    print("ms", *PHASES)
    for name, start, end in (("typical", 0.45, 0.55), ("slowest 1%", 0.99, 1)):
        print(name, phases_ms[int(len(rows) * start) : int(len(rows) * end)].mean(0).round(1))
    print(f"{len(commits_ms) / (ended_at - started_at):.0f} commits/s, p50 p99 max ms", end=" ")
    print(np.percentile(commits_ms, [50, 99, 100]).round())


def print_counters(counters, call_count, duration_s):
    def format_row(group, divisor, minimum):
        items = (
            (name, value / divisor) for (item, name), value in counters.items() if item == group
        )
        return ", ".join(f"{name} {value:.4g}" for name, value in items if value >= minimum)

    print("per call: user us, kernel us, run queue us, bytes")
    for name in sorted({name for name, _ in counters} - {"machine", "primary"}):
        kinds = ("user", "kernel", "run queue", "bytes")
        print(name, *(round(counters[name, kind] / call_count) for kind in kinds))
    print(f"disk {counters.pop(('machine', 'disk'), 0) / duration_s / 1e6:.0f} MB/s")
    print("cores:", format_row("machine", duration_s, 0.1))
    print("primary, per call:", format_row("primary", call_count, 5))


def main():
    import psutil

    directory, options = Path(sys.argv[1]).absolute(), sys.argv[2:]
    warmup_s, duration_s = (
        float(options[options.index(o) + 1]) for o in ("--warmup-s", "--duration-s")
    )
    directory.mkdir()
    script = str(Path(__file__).absolute())
    (directory / "sitecustomize.py").write_text(
        "import runpy, sys\n"
        "if {'scheduler', 'gateway', 'engine', '--multiprocessing-fork'} & set(sys.orig_argv):\n"
        f"    runpy.run_path({script!r})['install_probes']({str(directory)!r})\n"
    )
    command = [sys.executable, "-m", "plas", "bench", "--store", "postgres", *options]
    command += ["--data-dir", directory / "data", "--report", directory / "report.json"]
    environment = os.environ | {"PYTHONPATH": str(directory)}
    bench = psutil.Popen(command, env=environment, stdout=subprocess.DEVNULL)
    try:
        while not any(b"-p" in path.read_bytes() for path in directory.glob("*.events")):
            assert bench.poll() is None, "the benchmark has ended"
            time.sleep(0.2)
        time.sleep(warmup_s)
        with connect_to_primary(directory / "data") as connection:
            started_at, first, waits = time.time(), read_counters(bench, connection), []
            while time.time() < started_at + duration_s - 2:
                waits.append((time.time(), [name for (name,) in connection.execute(WAITS_QUERY)]))
                time.sleep(0.05)
            ended_at, last = time.time(), read_counters(bench, connection)
            wal_shares = read_wal_shares(
                connection, min(100 << 20, int((last - first)["primary", "WAL"]))
            )
            logs = "".join(path.read_text() for path in directory.rglob("scheduler*.log"))
        assert bench.wait() == 0, "the benchmark has failed"
        report = json.loads((directory / "report.json").read_text())
        print_counters(
            last - first, report["calls_per_s"] * (ended_at - started_at), ended_at - started_at
        )
        wal_bytes = (
            (last - first)["primary", "WAL"] / report["calls_per_s"] / (ended_at - started_at)
        )
        sizes = ((name, round(share * wal_bytes)) for name, share in wal_shares.most_common(14))
        print("WAL:", ", ".join(f"{name} {size}" for name, size in sizes))
        counts = Counter(name for _, names in waits for name in names).most_common(6)
        print("backends:", ", ".join(f"{name} {count / len(waits):.1f}" for name, count in counts))
        print_phases(directory, started_at, ended_at, waits)
        print(logs.count("acquired shard"), "acquisitions;", logs.count("WARNING"), "warnings")
    finally:
        with suppress(psutil.NoSuchProcess):
            bench.terminate()
        bench.wait()
        shutil.rmtree(directory)
    roles = report["roles"]
    print(
        "p99 by interval:",
        *(round(item["added_latency_p99_ms"] or 0) for item in report["intervals"]),
    )
    print(
        "us per call:", *(f"{name} {role['cpu_us_per_call']:.0f}" for name, role in roles.items())
    )
    print(*(f"{name} {ms:.0f}" for name, ms in report["added_latency_ms"].items()), end=" ms; ")
    written_bytes = sum(role["written_bytes_per_call"] for role in roles.values())
    print(f"{report['calls_per_s']:.0f} calls/s; {written_bytes / 1000:.1f} KB per call")


if __name__ == "__main__":
    main()
