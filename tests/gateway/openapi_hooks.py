"""Hooks that schemathesis loads for test_openapi.py."""

import schemathesis

from plas.gateway.identifiers import COMPLETION_PATHS


@schemathesis.hook
def filter_failure(context, failure, case, response):
    """Keep all failures but those of values that a compatible route coerces, as servers do."""
    is_compatible = case.method == "POST" and case.path.startswith(tuple(COMPLETION_PATHS))
    is_accepted = type(failure).__name__ == "AcceptedNegativeData"
    return not (is_compatible and is_accepted and "Incorrect type" in failure.message)
