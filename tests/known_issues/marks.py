"""Marks a test of an open bug so that only its final assertion can be the expected failure."""

from contextlib import contextmanager

import pytest


class BrokenPromiseError(Exception):
    """Unlike an `AssertionError`, it cannot come from a test's set-up."""


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


@contextmanager
def check_promise():
    """Enclose the assertion of the promised behaviour."""
    try:
        yield
    except AssertionError as error:
        raise BrokenPromiseError(error) from error


def parametrize_trigger(name, reason, control=False, trigger=True):
    """Run a test with `trigger`, which shows the bug, and with `control`, which must pass."""
    values = [control, pytest.param(trigger, marks=mark_open_bug(reason))]
    return pytest.mark.parametrize(name, values)
