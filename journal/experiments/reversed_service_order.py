"""Run `plas simulate` with the order of attained service reversed. It takes the same arguments."""

import math
import sys
from copy import copy

from plas.cli.main import main
from plas.policy import batching, policy

compute_priority, compute_level = policy.compute_priority, batching.compute_level


def compute_reversed_priority(call, base_target, scale_us, queue_wait_s, now):
    """Mirror the attained service around the service scale."""
    if scale_us < math.inf:
        call = copy(call)
        call.program = copy(call.program)
        call.program.record.attained_service_us = scale_us**2 / (
            1 + call.program.record.attained_service_us
        )
    return compute_priority(call, base_target, scale_us, queue_wait_s, now)


def compute_reversed_level(request, attained_service_us, output_tokens):
    return compute_level(request, 10**12 // (1 + attained_service_us), output_tokens)


policy.compute_priority, batching.compute_level = compute_reversed_priority, compute_reversed_level

if __name__ == "__main__":
    sys.argv.insert(1, "simulate")
    sys.exit(main())
