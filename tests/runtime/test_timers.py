"""Periodic timers end at common instants, without changing their period."""

from types import SimpleNamespace
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from plas.runtime.timers import compute_aligned_delay_s


def compute_delay_s(monotonic_s, unix_s, *arguments):
    with (
        patch("asyncio.get_running_loop", lambda: SimpleNamespace(time=lambda: monotonic_s)),
        patch("plas.runtime.timers.get_unix_offset_s", lambda: unix_s - monotonic_s),
    ):
        return compute_aligned_delay_s(*arguments)


@settings(derandomize=True, deadline=None)
@given(st.floats(0, 1e6), st.floats(1e9, 2e9), st.sampled_from([0.25, 0.5, 1.5]))
def test_delay_ends_at_the_nearest_multiple_of_unix_time(monotonic_s, unix_s, delay_s):
    aligned_s = compute_delay_s(monotonic_s, unix_s, delay_s, 0.25)
    tick = (unix_s + aligned_s) / 0.25
    assert abs(aligned_s - delay_s) <= 0.125 + 1e-6
    assert abs(tick - round(tick)) < 1e-4


@pytest.mark.parametrize("lateness_s", [-0.001, 0.0, 0.1])
def test_early_or_late_wakeup_keeps_the_period(lateness_s):
    assert compute_delay_s(7.0, 1000.0 + lateness_s, 0.25) == pytest.approx(0.25 - lateness_s)
