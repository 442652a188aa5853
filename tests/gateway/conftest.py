from contextlib import ExitStack

import httpx
import openai
import pytest

from plas.deploy.local import LocalCluster
from tests.gateway.model_server import run_model_server
from tests.gateway.scripted import ScriptedCluster

TIME_SCALE = 20


@pytest.fixture
def start_scripted():
    with ExitStack() as stack:
        yield lambda **settings: ScriptedCluster(stack, **settings)


@pytest.fixture
def scripted(start_scripted):
    return start_scripted()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    arguments = ("--engines", 4, "--gateways", 2, "--time-scale", TIME_SCALE)
    with LocalCluster(tmp_path_factory.mktemp("cluster"), *arguments) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def server():
    with run_model_server() as server:
        yield server


@pytest.fixture(scope="module")
def server_cluster(server, tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), "--server-url", server.url) as cluster:
        yield cluster


@pytest.fixture
def http(cluster):
    with httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as client:
        yield client


@pytest.fixture
def openai_client(cluster):
    with openai.OpenAI(base_url=f"{cluster.url}/v1", api_key="unused") as client:
        yield client
