"""A wrong guess of a body's history does not change its model."""

import httpx

from tests.engine.helpers import TIMEOUT_S
from tests.models.fleet import SIMULATED_MODELS
from tests.operations.helpers import write_settings


def test_second_array_of_messages_does_not_hide_the_model(start_cluster, tmp_path):
    cluster = start_cluster("--engines", 2, "--config", write_settings(tmp_path, SIMULATED_MODELS))
    turns = [{"role": "assistant", "content": "answer"}, {"role": "user", "content": "a"}] * 8
    messages = [{"role": "user", "content": "word " * 3000}, *turns]
    fields = {"messages": messages, "max_tokens": 1, "model": "large"}
    for body in ({"examples": turns} | fields, fields | {"examples": turns}):
        url = f"{cluster.url}/v1/chat/completions"
        response = httpx.post(url, json=body, timeout=TIMEOUT_S, trust_env=False)
        assert response.raise_for_status().json()["model"] == "large"
