"""Search for a wait above `worst_case_bound_s`, or for a load that raises that bound above 1,200 s.

The exit code is 1 if one is found.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from plas.bench.simulator.adversary import Case, Wait, search_worst_case

MAX_BOUND_S = 1200.0


def run_search(seed: int, prompt_tokens: int, step_count: int) -> int:
    """Print the worst case of one search and its first violation. Return the violation count."""
    violations: list[str] = []

    def check_case(case: Case, waits: list[Wait]) -> None:
        has_default_fleet = not (case.failure_times_s or case.engine_speeds)
        violations.extend(
            f"VIOLATION {wait} in {case}"
            for wait in waits
            if wait.get_ratio() > 1 or (has_default_fleet and wait.bound_s > MAX_BOUND_S)
        )

    case, wait = search_worst_case(seed, prompt_tokens, step_count, check_case)
    summary = f"{wait.get_ratio():.2f} of the bound: seed {seed}, {wait} in {case}"
    print("\n".join([*violations[:1], summary]), flush=True)
    return len(violations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(8))
    parser.add_argument("--prompt-tokens", type=int, nargs="+", default=[2000, 36_000, 250_000])
    parser.add_argument("--steps", type=int, default=60, help="cases per seed and prompt size")
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    jobs = list(product(arguments.seeds, arguments.prompt_tokens, [arguments.steps]))
    with ProcessPoolExecutor(arguments.workers) as executor:
        violation_count = sum(executor.map(run_search, *zip(*jobs, strict=True)))
    print(f"{violation_count} violations in {len(jobs) * arguments.steps} cases")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
