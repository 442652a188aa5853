"""`GET /v1/usage` selects a model only by the name under which its calls count."""

import pytest

from tests.operations.helpers import get_response, write_settings


@pytest.mark.parametrize("query", ["", "&tenant=default"])
def test_usage_of_an_alias_is_rejected(start_cluster, tmp_path, query):
    settings_path = write_settings(tmp_path, '[models.large]\naliases = ["agent"]\n')
    url = start_cluster("--engines", 1, "--config", settings_path).url
    assert get_response(f"{url}/v1/usage?model=large{query}").status_code == 200
    response = get_response(f"{url}/v1/usage?model=agent{query}")
    assert response.status_code == 400
    assert "'large'" in response.json()["error"]["message"]
