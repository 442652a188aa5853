"""Tells the exceptions that a test injects from those of a bug."""

import re


class InjectedError(Exception):
    """The only exception that a node may contain during a test."""


def raise_injected_error(*_arguments: object) -> None:
    raise InjectedError


def find_unexpected_failures(log: str) -> list[str]:
    """Return the entries of a failure log whose exception is not an `InjectedError`."""
    entries = filter(None, re.split(r"(?m)^(?=contained a failure of )", log))
    return [entry for entry in entries if InjectedError.__name__ not in entry.splitlines()[-1]]
