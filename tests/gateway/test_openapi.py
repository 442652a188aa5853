import subprocess
import sys

# The schema cannot say that a prompt needs content, or that a dependency must be admitted.
CONFIG = """
[checks.positive_data_acceptance]
expected-statuses = ["2xx", "400", "404", "410", "422"]
"""


def test_api_conforms_to_its_description(start_cluster, tmp_path):
    limits_path = tmp_path / "limits.toml"
    limits_path.write_text("[limits]\ncontext_tokens = 20000\n")
    cluster = start_cluster("--engines", 4, "--time-scale", 200, "--config", limits_path)
    (tmp_path / "schemathesis.toml").write_text(CONFIG)
    command = [sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.url}/openapi.json"]
    command += ["--checks", "all", "--max-examples", "15", "--generation-deterministic"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
