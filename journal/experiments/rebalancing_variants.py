"""Counts drains under variants of the rebalancing rule.

Usage: PYTHONPATH=. python journal/experiments/rebalancing_variants.py
"""

import statistics

from plas.engine.host import rebalancing
from tests.engine.test_rebalancing import Cell

VARIANTS = {
    "act at once": (0, 1e9),
    "stable counts only": (rebalancing.STABLE_CHECK_COUNT, 1e9),
    "probability only": (0, rebalancing.CELL_MOVE_PROBABILITY),
    "both": (rebalancing.STABLE_CHECK_COUNT, rebalancing.CELL_MOVE_PROBABILITY),
}
CELLS = {
    "200 hosts of 1 engine, 2 moves needed": [[1, 0]] * 102 + [[0, 1]] * 98,
    "10 hosts of 30 engines, 75 moves needed": [[10, 10, 10, 0]] * 10,
}

for cell_name, local_counts in CELLS.items():
    for variant_name, parameters in VARIANTS.items():
        rebalancing.STABLE_CHECK_COUNT, rebalancing.CELL_MOVE_PROBABILITY = parameters
        cells = [Cell([list(counts) for counts in local_counts], seed) for seed in range(20)]
        balanced_times_s = []
        for cell in cells:
            total_count, balanced_at_s = sum(cell.count_engines()), 0
            for time_s in range(0, 600, 5):
                counts = cell.count_engines()
                if max(counts) - min(counts) > 1 or sum(counts) < total_count:
                    balanced_at_s = time_s + 5
                cell.run(5)
            balanced_times_s.append(balanced_at_s)
        drain_counts = [cell.drain_count for cell in cells]
        print(
            f"{cell_name}; {variant_name}: median {statistics.median(drain_counts)} drains, "
            f"at most {max(drain_counts)}; balanced after {statistics.median(balanced_times_s)} s"
        )
