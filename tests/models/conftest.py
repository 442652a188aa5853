import pytest

from tests.models.fleet import ModelFleet


@pytest.fixture
def fleet(tmp_path):
    with ModelFleet(tmp_path) as fleet:
        yield fleet
