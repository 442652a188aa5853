import os
import subprocess
import sys
from pathlib import Path

# Some rules are beyond the schema: a prompt needs a message and must fit the context, a dependency
# must be admitted, and `tool_choice` must name a tool. All other checks keep their defaults.
CONFIG = """
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "400", "404", "410", "413", "422"]

[checks.negative_data_rejection]  # An invalid call of a deleted program can be a repeat.
expected-statuses = ["400", "404", "405", "410", "415", "422", "429", "5xx"]
"""


def test_api_conforms_to_its_description(start_cluster, tmp_path):
    # Generated calls ask for the schema's highest output length, which only the context limits.
    (config_path := tmp_path / "config.toml").write_text("[limits]\ncontext_tokens = 1024\n")
    cluster = start_cluster("--engines", 4, "--time-scale", 500, "--config", config_path)
    (tmp_path / "schemathesis.toml").write_text(CONFIG)
    command = [sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.url}/openapi.json"]
    command += ["--checks", "all", "--max-examples", "10", "--generation-deterministic"]
    hooks = {"SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("openapi_hooks.py"))}
    result = subprocess.run(
        command, cwd=tmp_path, env=os.environ | hooks, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
