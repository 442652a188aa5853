"""Fixtures that all test packages share."""

import gc
import itertools
import logging
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from typing import TextIO
from unittest.mock import patch

import pytest

from plas.deploy.local import LocalCluster
from plas.protocol import failures
from plas.runtime.logs import FAILURE_LOG_VARIABLE
from tests.injected_errors import find_unexpected_failures


def pytest_collection_finish() -> None:
    """A scan of all imported modules would stall the mock servers, whose speed plas measures."""
    gc.collect()
    gc.freeze()


@pytest.fixture(autouse=True, scope="session")
def disable_heap_collapse() -> Iterator[None]:
    """Its thread would outlive a test, and its `time.sleep` would step later simulations."""
    with patch("plas.runtime.tuning.start_heap_collapse"):
        yield


@pytest.fixture(autouse=True, scope="session")
def failure_log(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TextIO]:
    """The failures that this process and its descendants have contained."""
    path = tmp_path_factory.mktemp("failures") / "failures.log"
    with closing(logging.FileHandler(path)) as handler, path.open() as log:
        failures.logger.addHandler(handler)
        with patch.dict("os.environ", {FAILURE_LOG_VARIABLE: str(path)}):
            yield log
        failures.logger.removeHandler(handler)
        assert not find_unexpected_failures(log.read())


@pytest.fixture(autouse=True)
def check_contained_failures(failure_log: TextIO) -> Iterator[None]:
    """Fail a test in which a node has contained any exception but an `InjectedError`."""
    failures.reset_failures()
    yield
    if unexpected := find_unexpected_failures(failure_log.read()):
        pytest.fail("\n".join(unexpected), pytrace=False)


@pytest.fixture
def caplog(caplog: pytest.LogCaptureFixture) -> pytest.LogCaptureFixture:
    """Keep the errors that asyncio logs for an earlier test's garbage out of this test's log."""
    gc.collect()
    return caplog


@pytest.fixture
def list_uncollected() -> Iterator[Callable[[type], list[object]]]:
    """Disable the collector, as a server nearly does. The function lists a type's new instances."""
    gc.collect()
    gc.disable()
    earlier = {id(item): item for item in gc.get_objects()}
    yield lambda kind: [
        item for item in gc.get_objects() if type(item) is kind and id(item) not in earlier
    ]
    gc.enable()


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., LocalCluster]]:
    """Return a function that starts `plas up ARGUMENTS`. Its clusters stop after the test."""
    cluster_indexes = itertools.count()
    with ExitStack() as clusters:

        def start(*arguments: object) -> LocalCluster:
            data_dir = tmp_path / f"cluster-{next(cluster_indexes)}"
            return clusters.enter_context(LocalCluster(data_dir, *arguments))

        yield start
