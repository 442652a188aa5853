import subprocess
import sys

# Some rules are beyond the schema: a prompt needs a message and must fit the context, a dependency
# must be admitted, and `tool_choice` must name a tool. All other checks keep their defaults.
CONFIG = """
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "400", "404", "410", "413", "422"]
"""


def test_api_conforms_to_its_description(start_cluster, tmp_path):
    # Generated calls ask for the schema's highest output length, which only the context limits.
    (config_path := tmp_path / "config.toml").write_text("[limits]\ncontext_tokens = 1024\n")
    cluster = start_cluster("--engines", 4, "--time-scale", 500, "--config", config_path)
    (tmp_path / "schemathesis.toml").write_text(CONFIG)
    command = [sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.url}/openapi.json"]
    command += ["--checks", "all", "--max-examples", "10", "--generation-deterministic"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
