"""The settings of the fleets in make_model_fixtures.py, before and after their rollout."""

TIME_SCALE = 10
IDLE_TIMEOUT_S = 6
UP_ARGUMENTS = ("--engines", 6, "--shards", 2, "--time-scale", TIME_SCALE)
_POLICY = f"policy.idle_timeout_s = {IDLE_TIMEOUT_S * TIME_SCALE}\n"
FIRST_SETTINGS = f"""{_POLICY}
[models.large]
[models.small]
aliases = ["haiku"]
[models.old]
aliases = ["agent"]
"""
LAST_SETTINGS = f"""{_POLICY}
[models.large]
[models.small]
aliases = ["haiku", "agent"]
[models.old]
retired = true
"""
