"""Runs a generator whose steps wait for shards, without the cost of a task for each request."""

from collections.abc import Callable, Generator
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")

Resume = Callable[[Any], None]
Step = Callable[[Resume], None]
"""Starts an operation, which passes its outcome to the argument. A step that ends the response,
or whose client leaves, never does, and its generator is then dropped."""
Steps = Generator[Step, Any, T]


def run_steps(steps: Steps[Any], outcome: object = None) -> None:
    """Run `steps` up to its next step. It must end in a response or raise `HttpError`."""
    steps.send(outcome)(partial(run_steps, steps))
