"""An open limit of fleets that began before 0.6.0."""

import pytest

from tests.fault_simulation.test_cell_outage import send_request, start_outage
from tests.fault_simulation.test_finalization import build_request, finalize_fleet, fleet
from tests.fault_simulation.test_stale_stores import start_fleet

__all__ = ["fleet", "start_fleet"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other cell can have the call ID")
def test_new_call_with_an_id_does_not_wait_for_the_cell_of_its_former_root(fleet):
    finalize_fleet(fleet)
    start_outage(fleet)
    send_request(fleet, build_request({"x-call-id": "c"}), timeout_s=30)
