"""Print the CPU time of one polled `GetStats` on a shard of the target fleet's size.

python -m journal.experiments.statistics_cost
"""

import time
import timeit

from plas.protocol.statistics import GetStats
from plas.scheduler.server.stats_reply import build_stats
from tests.scheduler import shard_harness

shard_harness.validate_state = lambda _shard: None
harness = shard_harness.Harness()
for _ in range(110):
    harness.add_host()
for index in range(5000):
    harness.program_id = f"p{index}"
    harness.submit("c")
    if index < 4000:
        harness.complete_all()
timer = timeit.Timer(
    lambda: build_stats(harness.shard, GetStats(0, 0), harness.now), timer=time.process_time
)
print(len(harness.shard.programs.live), "programs:", round(min(timer.repeat(5, 100)) * 1e4), "us")
