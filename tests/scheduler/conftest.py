import pytest

from tests.scheduler.shard_harness import Harness


@pytest.fixture
def build_harness():
    harnesses = []

    def build(*arguments, **settings):
        harnesses.append(Harness(*arguments, **settings))
        return harnesses[-1]

    yield build
    for harness in harnesses:
        harness.database.close()


@pytest.fixture
def harness(build_harness):
    return build_harness()
