"""`GET /v1/usage` selects a model only by the name under which its calls count."""

import pytest

from tests.engine.helpers import wait_until
from tests.operations.helpers import get_response, submit_call, write_settings


@pytest.mark.parametrize("query", ["", "&tenant=default"])
def test_usage_of_an_alias_is_rejected(start_cluster, tmp_path, query):
    settings_path = write_settings(tmp_path, '[models.large]\naliases = ["agent"]\n')
    url = start_cluster("--engines", 1, "--config", settings_path).url
    assert get_response(f"{url}/v1/usage?model=large{query}").status_code == 200
    response = get_response(f"{url}/v1/usage?model=agent{query}")
    assert response.status_code == 400
    assert "'large'" in response.json()["error"]["message"]


def test_usage_of_a_model_omits_the_calls_of_another(start_cluster, tmp_path):
    settings_path = write_settings(tmp_path, "[models.large]\n[models.small]\n")
    url = start_cluster("--engines", 2, "--config", settings_path).url
    submit_call(url, "p", model="large").raise_for_status()

    def count_calls(model):
        response = get_response(f"{url}/v1/usage?tenant=default&model={model}")
        return sum(tenant["call_count"] for tenant in response.json()["tenants"])

    wait_until(lambda: count_calls("large") == 1)
    assert count_calls("small") == 0
