"""A resubmission matches its call, however the release that admitted it has translated it.

After a change of the translation, this fails until `gateway/legacy` reverts the change.
"""

import random
from contextlib import suppress

import msgspec
import pytest

from plas.gateway.http.exchange import HttpError
from plas.gateway.legacy.bodies import revert_body
from tests.store.test_upgrade import start_upgraded_cluster
from tests.store.test_upgraded_call_ids import count_calls
from tests.store.upgrade.translations import CASES, LAST_TEXT, get_output


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_same_body_gets_the_result_and_another_body_is_rejected(tmp_path, release):
    with start_upgraded_cluster(
        tmp_path, "sqlite", "--engines", 4, fixture_prefix=f"translations-{release}-"
    ) as (client, list_calls):
        calls, call_count, failures = list_calls("live"), count_calls(client), []
        assert len(calls) > 50
        for call in calls:
            request = call["request"]
            response = client.request(**request)
            if (get_output(response), response.json().get("id")) != (call["output"], call["id"]):
                failures.append((request["headers"]["X-Call-Id"], response.text))
            request["content"] = request["content"].replace(LAST_TEXT, "x").replace("0.5", "0.6")
            if (status := client.request(**request).status_code) not in (400, 422):
                failures.append((request["headers"]["X-Call-Id"], "another body", status))
        assert failures == []
        assert count_calls(client) == call_count


def corrupt_value(value, rng):
    if rng.random() < 0.05:
        return rng.choice([None, 1, "a", [], [None], [[]], {}, {"type": []}])
    if isinstance(value, dict):
        return {key: corrupt_value(item, rng) for key, item in value.items()}
    return [corrupt_value(item, rng) for item in value] if isinstance(value, list) else value


def test_invalid_body_is_rewritten_as_json_or_not_at_all():
    rng = random.Random(0)
    for path, body in [requests[-1] for requests in CASES.values()] * 100:
        link = {"previous_response_id": rng.choice([None, "resp_cApjCmg"])}
        data = msgspec.json.encode(corrupt_value(body | link, rng))
        with suppress(HttpError):
            assert isinstance(msgspec.json.decode(revert_body(path, data, 1)), dict)
