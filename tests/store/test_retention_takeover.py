"""A new owner expires programs on the user's own PostgreSQL, whichever version that has."""

from plas.deploy.local import LocalCluster
from tests.engine.helpers import wait_until
from tests.operations.helpers import get_response, submit_call


def wait_for_expiry(cluster, program_id):
    url = f"{cluster.url}/v1/programs/{program_id}/calls/c0"
    wait_until(lambda: get_response(url).status_code == 410)


def test_programs_expire_before_and_after_a_takeover(postgres, tmp_path):
    for program_id in ("first", "second"):
        arguments = "--store", postgres.url, "--engines=1", "--retention-s=1"
        with LocalCluster(tmp_path / "data", *arguments) as cluster:
            submit_call(cluster.url, program_id).raise_for_status()
            wait_for_expiry(cluster, program_id)
    logs = [path.read_text() for path in (tmp_path / "data").rglob("scheduler*.log")]
    assert logs and not any("cannot cast" in text or "Traceback" in text for text in logs)
