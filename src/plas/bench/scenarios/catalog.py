"""The scenarios of `plas workload generate`. `swing` is frozen; the others each vary one thing."""

import msgspec

from plas.bench.scenarios import probes
from plas.bench.scenarios.models import LARGE_MODEL, SMALL_MODEL, ModelMix
from plas.bench.scenarios.programs import LogNormal, Mixture, Population, ProgramDistribution

RateProfile = tuple[tuple[float, float], ...]
"""Points (share of the period, rate as a multiple of the load), joined by straight lines."""

# The mean of the base rate for 60% of the period, two ramps of 10% and a threefold peak for 20%.
_SWING_MEAN = 1.6
SWING_RATE: RateProfile = tuple(
    (phase, rate / _SWING_MEAN) for phase, rate in ((0, 1), (0.6, 1), (0.7, 3), (0.9, 3), (1, 1))
)
STEADY_RATE: RateProfile = ((0, 1), (1, 1))


class Grouping(msgspec.Struct, frozen=True):
    """Programs that arrive together, and have the last part of their prefix to themselves."""

    program_count: int
    spread_s: float = 0.0
    is_burst: bool = False
    """A burst has `program_count` programs per engine. Bursts are too few for a Poisson process to
    offer the load, so one starts at a random time in each of equal intervals."""


class Stream(msgspec.Struct, frozen=True):
    """A Poisson process of programs, or of groups of them."""

    programs: ProgramDistribution = ProgramDistribution()
    load_share: float = 1.0
    rate: RateProfile = SWING_RATE
    grouping: Grouping | None = None


class Scenario(msgspec.Struct, frozen=True):
    description: str
    streams: tuple[Stream, ...] = (Stream(),)
    period_s: float = 2400.0
    period_count: int = 4
    drain_s: float = 4800.0
    """How long the run continues after the last arrival."""
    engine_speeds: tuple[float, ...] = ()
    generate_probes: probes.ProbeGenerator | None = None
    """Adds scripted programs, whose work does not count in the load."""
    probe_tenant: str | None = None
    calls_per_program_id: int | None = None
    """The last two fields are as in `WorkloadMetadata`."""
    model_weights: dict[str, float] = {}
    """The models get the engines in this proportion."""


_FLASH_CROWD = Stream(
    ProgramDistribution(prefix=(Population("crowd", 1, 40_000),)),
    load_share=1.0,
    # The crowd comes once per period, for 60 s. The prefix is long evicted by the next one.
    rate=((0, 0), (0.3, 0), (0.3, 4), (0.325, 4), (0.325, 0), (1, 0)),
)
_HOUR_LONG_PROGRAMS = ProgramDistribution(
    call_count=LogNormal(270, 0.1, 200, 300), delay_s=LogNormal(8, 1.0, 0.02, 900)
)
_LONG_PROGRAM_TENANT = Scenario(
    "one tenant offers half of all work, in programs of about 150 calls",
    (
        Stream(load_share=0.5),
        Stream(
            ProgramDistribution(LogNormal(150, 0.3, 100, 300), tenants=Population("long", 1)),
            load_share=0.5,
        ),
    ),
    probe_tenant="long-0",
)
_BATCH_TENANT = Population("batch", 1)
_ROLLOUTS = ProgramDistribution(
    call_count=LogNormal(20, 0.7, 3, 150),
    prefix=(Population("rollout-system", 1, 1500), Population("task", 1, 3000)),
    tenants=_BATCH_TENANT,
    first_tokens=LogNormal(10.5, 0, 10, 10),
    output_tokens=LogNormal(300, 0.9, 8, 4000),
    delay_s=LogNormal(1, 1.2, 0.02, 300),
    fan_out_share=0.0,
    service_class="batch",
)
_EVALUATIONS = ProgramDistribution(
    call_count=LogNormal(1.5, 0, 1, 1),
    prefix=(Population("evaluation", 1, 1000),),
    tenants=_BATCH_TENANT,
    first_tokens=LogNormal(4000, 0.9, 100, 28_000),
    output_tokens=LogNormal(800, 0.9, 8, 4000),
    service_class="batch",
)


def build_batch_streams(load_share: float) -> tuple[Stream, Stream]:
    """Return groups of rollouts of one prompt, and bursts of one-call evaluations."""
    return (
        Stream(_ROLLOUTS, 0.7 * load_share, STEADY_RATE, Grouping(16)),
        Stream(_EVALUATIONS, 0.3 * load_share, STEADY_RATE, Grouping(100, 10.0, True)),
    )


SCENARIOS: dict[str, Scenario] = {
    "swing": Scenario("demand swings threefold in each period"),
    "steady": Scenario("the programs of swing at a constant rate", (Stream(rate=STEADY_RATE),)),
    "one-tenant": Scenario(
        "swing with all programs in one tenant",
        (Stream(ProgramDistribution(tenants=Population("tenant", 1))),),
    ),
    "flash-crowd": Scenario(
        "a steady rate, and once per period a 60 s crowd on one cold 40,000-token prefix",
        (Stream(load_share=0.9, rate=STEADY_RATE), _FLASH_CROWD),
    ),
    "wide-fan-out": Scenario(
        "20% of main-chain calls start 8 to 32 branches of 1 or 2 calls",
        (
            Stream(
                ProgramDistribution(
                    fan_out_share=0.2, branch_count=(8, 32), branch_call_count=(1, 2)
                )
            ),
        ),
    ),
    "long-pauses": Scenario(
        "5% of the delays last 2 to 15 minutes",
        (
            Stream(
                ProgramDistribution(
                    delay_s=Mixture(
                        LogNormal(0.6, 1.2, 0.02, 900), LogNormal(240, 0.5, 120, 900), 0.05
                    )
                )
            ),
        ),
        drain_s=14_400.0,
    ),
    "human-pauses": Scenario(
        "programs of about 10 calls, in which 20% of the delays last about two minutes",
        (
            Stream(
                ProgramDistribution(
                    call_count=LogNormal(10, 1.1, 2, 200),
                    delay_s=Mixture(
                        LogNormal(1, 1.2, 0.02, 900), LogNormal(120, 0.9, 10, 900), 0.2
                    ),
                )
            ),
        ),
        drain_s=14_400.0,
    ),
    "hour-long": Scenario(
        "3% of the programs make about 270 calls over an hour",
        (Stream(load_share=0.62), Stream(_HOUR_LONG_PROGRAMS, load_share=0.38)),
        drain_s=14_400.0,
    ),
    "equal-length": Scenario(
        "every program makes 20 calls",
        (Stream(ProgramDistribution(call_count=LogNormal(20.5, 0, 20, 20))),),
    ),
    "greedy-tenant": Scenario(
        "one tenant offers half of all work",
        (
            Stream(load_share=0.5),
            Stream(ProgramDistribution(tenants=Population("greedy", 1)), load_share=0.5),
        ),
        probe_tenant="greedy-0",
    ),
    "mixed-speed": Scenario(
        "swing on engines that alternate between 0.6 and 1.4 times the standard speed",
        engine_speeds=(0.6, 1.4),
    ),
    "mixed-models": Scenario(
        "swing with 40% of the calls and a quarter of the engines in a small model",
        (Stream(ProgramDistribution(model_mix=ModelMix(0.3, 0.2, 0.7))),),
        model_weights={LARGE_MODEL: 3, SMALL_MODEL: 1},
    ),
    "rollouts": Scenario(
        "swing, and half of the load in one tenant's batch work: rollouts and evaluations",
        (Stream(load_share=0.5), *build_batch_streams(0.5)),
    ),
    "batch": Scenario("only the batch work of rollouts", build_batch_streams(1.0)),
    "overload-burst": Scenario(
        "the steady load for 1,800 s, twice that for 600 s, then half of it for 1,200 s",
        (Stream(rate=((0, 1), (1 / 2, 1), (1 / 2, 2), (2 / 3, 2), (2 / 3, 0.5), (1, 0.5))),),
        period_s=3600.0,
        period_count=1,
    ),
    "chat-probe": Scenario(
        "swing beside 30-turn chats with 100 output tokens per turn and 15 s pauses",
        generate_probes=probes.generate_chats,
        probe_tenant=probes.PROBE_TENANT,
    ),
    "flooding-tenant": Scenario(
        "a steady rate, and 20 programs of one tenant that repeat fan-outs of 4 x 60,000 tokens",
        (Stream(rate=STEADY_RATE),),
        period_count=1,
        generate_probes=probes.generate_flood,
        probe_tenant=probes.PROBE_TENANT,
    ),
    "long-program-tenant": _LONG_PROGRAM_TENANT,
    "renaming-tenant": msgspec.structs.replace(
        _LONG_PROGRAM_TENANT,
        description="long-program-tenant with a new program ID every 20 calls (simulation only)",
        calls_per_program_id=20,
    ),
    "mass-return": Scenario(
        "a steady rate, and 300 idle programs of 60,000 tokens per engine that return together",
        (Stream(rate=STEADY_RATE),),
        period_s=2 * probes.MASS_RETURN_AT_S,
        period_count=1,
        generate_probes=probes.generate_mass_return,
        probe_tenant=probes.PROBE_TENANT,
    ),
}
