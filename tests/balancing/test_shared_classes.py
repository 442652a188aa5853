"""Batch and interactive programs of different shards on the same engines."""

from itertools import count

import pytest

from plas.bench.simulator.settings import SimulationSettings
from plas.bench.workload import WorkloadCall, WorkloadProgram, write_workload
from plas.protocol.routing import locate_program
from plas.protocol.settings import Limits
from tests.balancing.shared_simulation import SharedSimulation

SHARD_COUNT = 2


def build_programs(tenant, shard, arrival_times_s, prompt_tokens, output_tokens):
    """Return one-call programs of `shard`. The tenant `batch` is in the batch class."""
    candidates = (f"{tenant}-{shard}-{index}" for index in count())
    program_ids = (x for x in candidates if locate_program(tenant, x, 1, SHARD_COUNT)[1] == shard)
    call = WorkloadCall("c", [], None, 0.0, prompt_tokens, output_tokens)
    service_class = "batch" if tenant == "batch" else "interactive"
    return [
        WorkloadProgram(program_id, tenant, arrival_s, [], [call], service_class=service_class)
        for program_id, arrival_s in zip(program_ids, arrival_times_s, strict=False)
    ]


def simulate(tmp_path, programs, engine_counts, duration_s, **fields):
    write_workload(path := tmp_path / "workload.jsonl", sorted(programs, key=lambda p: p.arrival_s))
    settings = SimulationSettings(
        engine_count=sum(engine_counts), shard_count=SHARD_COUNT, **fields
    )
    simulation = SharedSimulation(path, settings, engine_counts)
    while simulation.now < duration_s:
        simulation.run_heartbeat()
    return simulation.end_run()


@pytest.mark.parametrize(
    ("slot_count", "program_count", "prompt_tokens", "interval_s"),
    [(300, 250, 500, 0.02), (640, 200, 20_000, 0.2)],
    ids=["slots", "backlog"],
)
def test_batch_job_of_another_shard_rejects_no_interactive_program(
    tmp_path, slot_count, program_count, prompt_tokens, interval_s
):
    arrival_times_s = [60 + interval_s * index for index in range(program_count)]
    programs = build_programs("batch", 0, [3.0] * 1500, 1000, 1000)
    programs += build_programs("user", 1, arrival_times_s, prompt_tokens, 1000)
    limits = Limits(active_programs_per_engine=slot_count)
    outcomes = simulate(tmp_path, programs, [1], 150, limits=limits)
    assert [o.refusal_count for o in outcomes if not o.is_batch] == [0] * program_count


def test_later_batch_job_gets_a_part_of_the_engine(tmp_path):
    programs = build_programs("batch", 0, [3.0] * 1500, 3000, 500)
    programs += build_programs("batch", 1, [30.0] * 1500, 3000, 500)
    outcomes = [o for o in simulate(tmp_path, programs, [1], 200) if (o.finish_s or 0) > 100]
    later_count = sum(outcome.program_id.startswith("batch-1") for outcome in outcomes)
    assert 0.3 < later_count / len(outcomes) < 0.7


def test_batch_job_in_one_shard_borrows_the_idle_engines_of_another(tmp_path):
    programs = build_programs("batch", 0, [3.0] * 3000, 3000, 500)
    alone_count, borrowing_count = (
        sum(bool(outcome.finish_s) for outcome in simulate(tmp_path, programs, counts, 150))
        for counts in ([1], [1, 1])
    )
    assert borrowing_count > 1.6 * alone_count
