"""Fixtures for the tests that need SGLang."""

import pytest

from tests.sglang.servers import deploy_sglang


@pytest.fixture(scope="session")
def sglang_server(tmp_path_factory):
    """A server with the model's real weights, which no test may stop."""
    with deploy_sglang(tmp_path_factory.mktemp("sglang")) as server:
        yield server
