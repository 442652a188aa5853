"""The named loads of `mixed_loads`."""

from functools import partial

from .mixed_programs import build_agent, build_best_of, build_chat


def configure_agent(**options):
    return partial(build_agent, **options)


ONE_PAUSE = {"step_range": (2, 2), "is_regular": True}
TOOL_LOOP = {"step_range": (8, 14), "step_tokens": 300}


def build_burst_case(
    burst_end_s: int = 1200, burst_rate: int = 3, options: dict | None = None, **agent: object
) -> tuple:
    """Agents arrive at a low rate throughout, and in a burst from 900 s."""
    build = configure_agent(width=8, **agent)
    streams = [("t", 0, 1800, 0.15, build), ("t", 900, burst_end_s, burst_rate, build)]
    return 2, 2400, streams, options or {}


# name: (engines, stop_s, [(tenant, start_s, end_s, programs per second, builder)], options)
CASES = {
    "a-cold-mix": (
        16,
        600,
        [("chat", 0, 600, 8, build_chat), ("agent", 0, 600, 1, configure_agent(width=8))],
        {},
    ),
    "a-cold-mix-wide": (
        16,
        600,
        [("chat", 0, 600, 8, build_chat), ("agent", 0, 600, 0.25, configure_agent(width=32))],
        {},
    ),
    "a-cold-agents": (
        16,
        600,
        [
            ("t", 0, 600, 5, configure_agent(step_range=(5, 25), pause_s=8)),
            ("t", 0, 600, 0.3, configure_agent(step_range=(5, 25), pause_s=8, width=16)),
        ],
        {},
    ),
    "a-warm-mix": (
        16,
        700,
        [("chat", 0, 700, 7, build_chat), ("agent", 300, 700, 1, configure_agent(width=8))],
        {},
    ),
    "a-burst": (
        16,
        700,
        [("agent", 0, 700, 0.5, configure_agent(width=16)), ("chat", 300, 310, 100, build_chat)],
        {},
    ),
    "a-ci-burst": (
        16,
        700,
        [
            ("agent", 0, 700, 0.3, configure_agent(width=16)),
            ("ci", 300, 305, 100, configure_agent(step_range=(2, 6), pause_s=20)),
        ],
        {},
    ),
    "a-best-of": (16, 600, [("t", 0, 600, 2, build_best_of), ("chat", 0, 600, 5, build_chat)], {}),
    "a-best-of-16": (
        16,
        600,
        [
            ("t", 0, 600, 0.5, partial(build_best_of, width=16, prefix_tokens=100_000)),
            ("chat", 0, 600, 8, build_chat),
        ],
        {},
    ),
    "a-after-overload": (
        4,
        1500,
        [
            ("agent", 100, 200, 8, configure_agent(step_range=(2, 6), width=8)),
            ("small", 0, 1500, 3, configure_agent(step_range=(1, 6), pause_s=10)),
        ],
        {},
    ),
    "a-threshold-5": (
        16,
        600,
        [("chat", 0, 600, 8, build_chat), ("agent", 0, 600, 1, configure_agent(width=8))],
        {"threshold_s": 5},
    ),
    "a-threshold-30": (
        16,
        600,
        [("chat", 0, 600, 8, build_chat), ("agent", 0, 600, 1, configure_agent(width=8))],
        {"threshold_s": 30},
    ),
    "a-threshold-1800": (
        16,
        600,
        [("chat", 0, 600, 8, build_chat), ("agent", 0, 600, 1, configure_agent(width=8))],
        {"threshold_s": 1800},
    ),
    "a-slow": (
        16,
        900,
        [("chat", 0, 900, 2, build_chat), ("agent", 0, 900, 0.25, configure_agent(width=8))],
        {"speed": 0.25},
    ),
    "b-early": (2, 1800, [("t", 0, 1200, 2, configure_agent(width=8))], {}),
    "b-late-loop": (
        2,
        1800,
        [
            (
                "t",
                0,
                1200,
                1.5,
                configure_agent(step_range=(8, 14), pause_s=30, width=8, step_tokens=300),
            )
        ],
        {},
    ),
    "b-late-loop-wide": (
        2,
        1800,
        [
            (
                "t",
                0,
                1200,
                0.7,
                configure_agent(step_range=(8, 14), pause_s=30, width=16, step_tokens=300),
            )
        ],
        {},
    ),
    "b-spread": (
        2,
        1800,
        [
            (
                "t",
                0,
                1200,
                1.5,
                configure_agent(step_range=(2, 16), pause_s=30, width=8, step_tokens=300),
            )
        ],
        {},
    ),
    "b-spread-wide": (
        2,
        1800,
        [
            (
                "t",
                0,
                1200,
                1.5,
                configure_agent(step_range=(2, 16), pause_s=30, width=16, step_tokens=300),
            )
        ],
        {},
    ),
    "b-warm-build": build_burst_case(**ONE_PAUSE, pause_s=300),
    "b-warm-loop": build_burst_case(**TOOL_LOOP, pause_s=30),
    "b-warm-150": build_burst_case(**ONE_PAUSE, pause_s=150, burst_end_s=960, burst_rate=10),
    "b-warm-60": build_burst_case(**ONE_PAUSE, pause_s=60),
    "b-warm-threshold-30": build_burst_case(**TOOL_LOOP, pause_s=7, options={"threshold_s": 30}),
    "b-rounds": (
        2,
        1800,
        [("t", 0, 1200, 1, configure_agent(step_range=(2, 4), width=6, round_count=8))],
        {},
    ),
    "b-slow": (4, 1800, [("t", 0, 1200, 1, configure_agent(width=8))], {"speed": 0.25}),
    "b-retries": (
        2,
        1800,
        [("t", 0, 600, 2, configure_agent(width=8, pause_s=10))],
        {"retries": True},
    ),
    "t-ten-tenants": (
        4,
        1500,
        [
            ("large", 0, 300, 2, configure_agent(step_range=(5, 40))),
            ("large", 300, 1500, 4, configure_agent(step_range=(5, 40))),
        ]
        + [(f"s{index}", 0, 1500, 0.02, configure_agent(step_range=(5, 40))) for index in range(9)],
        {},
    ),
}

for pause_s, threshold_s in (
    (120, 120),
    (200, 120),
    (260, 120),
    (300, 120),
    (600, 120),
    (40, 30),
    (90, 30),
):
    build = configure_agent(step_range=(2, 2), pause_s=pause_s, is_regular=True, width=8)
    for label, end_s, rate in (("burst", 1200, 3), ("lasting", 2400, 1.5)):
        streams = [("t", 0, 2400, 0.15, build), ("t", 900, end_s, rate, build)]
        CASES[f"c-pause-{pause_s}-threshold-{threshold_s}-{label}"] = (
            2,
            3600,
            streams,
            {"threshold_s": threshold_s},
        )
for width in (8, 32):
    streams = [
        ("agent", 100, 200, 8, configure_agent(step_range=(2, 6), width=width)),
        ("small", 0, 1200, 3, configure_agent(step_range=(1, 6), pause_s=10)),
    ]
    CASES[f"a-recovery-{width}"] = (4, 1200, streams, {})
for width, rate, small_rate in (
    (16, 2, 3),
    (16, 8, 3),
    (32, 1, 3),
    (32, 2, 3),
    (32, 4, 3),
    (32, 2, 0.001),
    (32, 8, 0.001),
):
    streams = [
        ("agent", 300, 400, rate, configure_agent(step_range=(2, 6), width=width)),
        ("small", 0, 1200, small_rate, configure_agent(step_range=(1, 6), pause_s=10)),
    ]
    CASES[f"d-width-{width}-rate-{rate}-small-{small_rate}"] = (4, 1500, streams, {})
CASES["e-small-only"] = (
    4,
    1200,
    [("small", 0, 1200, 3, configure_agent(step_range=(1, 6), pause_s=10))],
    {},
)
for pause_s in (100, 300, 600):
    for rate in (0.4, 0.55):
        CASES[f"e-steady-pause-{pause_s}-rate-{rate}"] = (
            4,
            3000,
            [
                (
                    "t",
                    0,
                    3000,
                    rate,
                    configure_agent(step_range=(2, 2), pause_s=pause_s, is_regular=True, width=8),
                )
            ],
            {},
        )
CASES["e-chat-and-long-agents"] = (
    16,
    1500,
    [
        ("t", 0, 1500, 4, build_chat),
        ("t", 0, 1500, 0.3, configure_agent(step_range=(2, 30), pause_s=30, width=16)),
    ],
    {},
)
CASES["e-chat-and-medium-agents"] = (
    16,
    600,
    [
        ("t", 0, 600, 8, build_chat),
        ("t", 0, 600, 0.5, configure_agent(step_range=(10, 50), pause_s=3, width=16)),
    ],
    {},
)
CASES["e-interactive"] = (
    4,
    1500,
    [
        ("t", 0, 1500, 1, configure_agent(step_range=(2, 20), pause_s=60)),
        ("t", 0, 1500, 0.1, configure_agent(step_range=(2, 20), pause_s=60, width=16)),
    ],
    {},
)
for tenant_count in (3, 9, 50):
    for retries in (False, True):
        build = configure_agent(step_range=(5, 40))
        streams = [("large", 0, 1200, 5, build)] + [
            (f"s{index}", *window, rate / tenant_count, build)
            for index in range(tenant_count)
            for window, rate in (((0, 1200), 0.2), ((600, 900), 1.5))
        ]
        CASES[f"t-peak-{tenant_count}-retries-{retries}"] = (4, 1200, streams, {"retries": retries})
for label, tenants in (
    ("same-tenant", ["small"]),
    ("4-tenants", [f"a{index}" for index in range(4)]),
    ("40-tenants", [f"a{index}" for index in range(40)]),
):
    streams = [
        (tenant, 300, 400, 8 / len(tenants), configure_agent(step_range=(2, 6), width=32))
        for tenant in tenants
    ]
    CASES[f"f-{label}"] = (
        4,
        1200,
        [*streams, ("small", 0, 1200, 3, configure_agent(step_range=(1, 6), pause_s=10))],
        {},
    )
CASES["f-idle-limit"] = (
    2,
    1500,
    [(f"large{index}", 0, 1500, 1, build_chat) for index in range(2)]
    + [(f"s{index}", 0, 1500, 0.003, build_chat) for index in range(20)],
    {},
)
