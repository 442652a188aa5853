"""Real agents run through clusters that were installed outside the checkout."""

import itertools
import json
import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.operations.agents import run_command, write_codex_config
from tests.operations.helpers import AUTH_TABLE, get_response, write_settings

CHECKOUT = Path(__file__).parents[2]


def build_requirement(kind: str, directory: Path) -> str:
    """Package a copy of the working tree, so that uncommitted changes are tested too."""
    source = directory / "source"
    ignore = shutil.ignore_patterns("__pycache__", "*.egg-info")
    shutil.copytree(CHECKOUT / "src", source / "src", ignore=ignore)
    for name in ("pyproject.toml", "LICENSE", ".gitignore"):
        shutil.copy(CHECKOUT / name, source)
    if kind == "wheel":
        run_command(sys.executable, "-m", "build", "--outdir", directory / "dist", source)
        shutil.rmtree(source)
        return str(next((directory / "dist").glob("*.whl")))
    git = ["git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for arguments in (["init"], ["add", "."], ["commit", "--no-gpg-sign", "--message=Copy"]):
        run_command(*git, *arguments)
    return f"git+{source.as_uri()}"


@pytest.fixture(params=["wheel", "git"])
def installed_cluster_url(request, tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    options = {"cwd": tmp_path, "env": environment}
    requirement = build_requirement(request.param, tmp_path)
    bin_directory = tmp_path / "venv" / "bin"
    run_command(sys.executable, "-m", "venv", bin_directory.parent, **options)
    pip_options = ["--no-compile", "--constraint", CHECKOUT / "requirements.lock"]
    run_command(bin_directory / "pip", "install", *pip_options, requirement, **options)
    # This imports every command, which needs every runtime dependency.
    assert "simulate" in run_command(bin_directory / "plas", "--help", **options)
    command = [bin_directory / "plas", "up", "--port=0", "--engines=4", "--time-scale=20"]
    command += [f"--parent-pid={os.getpid()}", "--config", write_settings(tmp_path, AUTH_TABLE)]
    with ExitStack() as stack:
        process = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options)
        )
        stack.callback(process.terminate)
        word, url = process.stdout.readline().split()
        assert word == "ready"
        assert "Engines   4" in run_command(bin_directory / "plas", "status", **options)
        yield url
    shutil.rmtree(bin_directory.parent)


def run_mini_swe_agent(run_agent, url: str, directory: Path) -> None:
    """A simulated engine cannot choose a command, so the request names its tool call."""
    simulation = {"tool_calls": [{"name": "bash", "arguments": {"command": "echo step >> steps"}}]}
    config = {
        "agent": {"step_limit": 5},
        "model": {
            "context_window": 262144,
            "model_kwargs": {"extra_body": {"simulation": simulation}},
        },
    }
    (directory / "simulation.yaml").write_text(json.dumps(config))
    run_agent(
        *("mini", "--model=openai/simulated", "--task=List the files.", "--agent-class=default"),
        *("--config=mini.yaml", f"--config={directory / 'simulation.yaml'}"),
        OPENAI_BASE_URL=f"{url}/v1",
        OPENAI_API_KEY="tenant-key",
        MSWEA_CONFIGURED="true",
        MSWEA_COST_TRACKING="ignore_errors",
        LITELLM_LOCAL_MODEL_COST_MAP="True",
    )
    assert (directory / "home" / "steps").read_text() == "step\n" * 5


def run_codex(run_agent, url: str, directory: Path) -> list[dict[str, int]]:
    """Return the increase of the cluster's counters in each turn."""

    def get_counters():
        return get_response(f"{url}/v1/cluster", "operator-key").json()["counters"]

    write_codex_config(directory, url)
    totals = [get_counters()]
    for arguments in (["List the files."], *(["resume", "--last", "Continue."],) * 2):
        run_agent("codex", "exec", "--skip-git-repo-check", *arguments, PLAS_API_KEY="tenant-key")
        totals.append(get_counters())
    return [
        {name: new[name] - old[name] for name in new} for old, new in itertools.pairwise(totals)
    ]


def test_each_agent_run_is_one_program_with_cache_hits(installed_cluster_url, run_agent, tmp_path):
    url = installed_cluster_url
    assert get_response(f"{url}/dashboard/main.js", "operator-key").status_code == 200
    assert "/v1/responses" in get_response(f"{url}/openapi.json", "tenant-key").json()["paths"]
    run_mini_swe_agent(run_agent, url, tmp_path)
    (program,) = get_response(f"{url}/dashboard/overview", "operator-key").json()["programs"]
    results_url = f"{url}/v1/programs/{program['program_id']}/results"
    calls = get_response(results_url, "tenant-key").json()["results"]
    assert len(calls) == 5
    # The simulated output has no tool call, so each turn of Codex ends its program.
    turns = run_codex(run_agent, url, tmp_path)
    assert [(turn["programs_admitted"], turn["calls_completed"]) for turn in turns] == [(1, 1)] * 3
    for usages in ([call["usage"] for call in calls], turns):
        for earlier, later in itertools.pairwise(usages):
            assert later["cached_tokens"] >= earlier["prompt_tokens"] > 0
