import json
import os
import re

import pytest

from plas.bench.comparison.ranking import rank_policies
from plas.bench.comparison.runs import read_comparison
from plas.cli.main import main
from tests.operations.helpers import run_plas


def run_command(*arguments):
    assert main(list(map(str, arguments))) == 0


def generate_workload(path, duration_s=5):
    run_command(
        "workload", "generate", "steady", "--engines=2", "--duration-s", duration_s, "-o", path
    )
    return path


@pytest.fixture(scope="module")
def report(tmp_path_factory):
    directory = tmp_path_factory.mktemp("report")
    run_command("simulate", generate_workload(directory / "w.jsonl"), "--report", directory / "r")
    return (directory / "r").read_text()


def write_report(path, report, p99=2.0, policy="plas", unfinished_count=0, seed=0, **settings):
    fields = json.loads(report)
    fields["short_slowdown"]["p99"], fields["unfinished_count"] = p99, unfinished_count
    fields["workload"]["seed"], fields["settings"]["policy"]["name"] = seed, policy
    fields["settings"] = fields["settings"] | settings if policy else None
    path.parent.mkdir(exist_ok=True)
    path.write_text(json.dumps(fields))
    return path


def count_runs(*paths):
    comparison = read_comparison(paths)
    return [{label: len(runs) for label, runs in item.items()} for item in comparison.values()]


def test_page_starts_with_the_best_policy_and_the_engines_that_each_needs(tmp_path, report):
    slowdowns = {"autellix": (50, 9, 4), "fcfs": (9, 4, 1.1), "plas": (4, 2.5, 1.5)}
    for policy, values in slowdowns.items():
        for count, p99 in zip((4, 6, 10), values, strict=True):
            write_report(
                tmp_path / f"{policy}{count}.json", report, p99, policy, engine_count=count
            )
    run_command("compare", tmp_path, "--html", tmp_path / "page.html")
    page = (tmp_path / "page.html").read_text()
    top = page[: page.index("</table>")]
    assert re.search(r"Best policy: plas, .* within 3 on 6 engines", top)
    rows = re.findall(r"<tr><td>(\w+)</td><td>([\w ]+)</td>", top)
    assert rows == [("plas", "6"), ("fcfs", "10"), ("autellix", "over 10")]
    assert re.findall(r"Short p99 on (\d+)", top) == ["4", "6", "10"]
    assert re.findall(r"<h2>steady on (\d+) ", page) == ["4", "6", "10"]
    [ranking] = rank_policies(read_comparison([tmp_path]), 1.05)
    assert re.fullmatch("No policy .* Closest policy: fcfs.", ranking.describe_conclusion())


def test_ranking_counts_the_worst_seed_and_unfinished_programs(tmp_path, report):
    write_report(tmp_path / "a.json", report, 1.1, "autellix", unfinished_count=1)
    write_report(tmp_path / "b.json", report, 1.2, "fcfs")
    write_report(tmp_path / "c.json", report, 3.1, "fcfs", seed=1)
    write_report(tmp_path / "d.json", report, 2.9, "plas")
    [ranking] = rank_policies(read_comparison([tmp_path]), 3)
    assert ranking.rank_labels() == ["plas", "fcfs", "autellix"]


def test_live_reports_with_one_name_are_separate_rows(tmp_path, report):
    names = ("new/report.json", "old/report.json", "old/other.json")
    paths = [write_report(tmp_path / name, report, policy=None) for name in names]
    expected = [{"new/report": 1, "old/report": 1, "other": 1}]
    assert count_runs(*paths, tmp_path / "old", tmp_path / "old/../new") == expected


def test_accented_names_survive_an_ascii_locale(tmp_path, report):
    write_report(tmp_path / "é.json", report.replace('"steady"', '"café"'), policy="")
    environment = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0"}
    result = run_plas("compare", tmp_path, "--html", tmp_path / "page", env=environment)
    assert result.returncode == 0, result.stderr
    assert re.match(r"café.*\n.*\né ", result.stdout)
    assert "<td>é</td>" in (tmp_path / "page").read_text("utf-8")


def test_only_runs_with_equal_settings_share_a_row(tmp_path, report):
    write_report(tmp_path / "a.json", report)
    write_report(tmp_path / "b.json", report, seed=1, stops_when_scored=True)
    write_report(tmp_path / "c.json", report, has_stock_engines=True)
    for count in (16, 8):
        write_report(tmp_path / f"{count}.json", report, max_num_seqs=count)
    [counts] = count_runs(tmp_path)
    assert list(counts.items()) == [
        ("plas", 2),
        ("plas:has_stock_engines=true", 1),
        ("plas:max_num_seqs=8", 1),
        ("plas:max_num_seqs=16", 1),
    ]


def test_different_workloads_with_one_name_are_neither_merged_nor_replaced(tmp_path):
    path, directory = tmp_path / "w.jsonl", tmp_path / "runs"
    lines = generate_workload(path, duration_s=20).read_text().splitlines()
    for program_count in (2, 3):
        path.write_text("\n".join(lines[:program_count]))
        run_command("sweep", path, "--policies=plas", "--workers=1", "--output-dir", directory)
    assert count_runs(directory) == [{"plas": 1}, {"plas": 1}]
