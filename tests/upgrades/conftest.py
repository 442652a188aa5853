import pytest

from tests.upgrades.next_release import write_next_release


@pytest.fixture(scope="package")
def next_release(tmp_path_factory):
    return write_next_release(tmp_path_factory.mktemp("next-release"))
