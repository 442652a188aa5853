# Shifted samples lowered the dashboard's rates

**Found by** a model, testing the changes after 0.5.0. No release had it.

**Symptom.** For up to 30 s after a gateway started, its dashboard's rates were 5% low.

**Cause.** Samples move towards a common instant, and are then 2.85 s apart. Their increases were divided by at least 3 s.

**Fix.** The lower limit, which covers a step of the system clock, is now the shortest interval. It costs nothing.

**Test.** `tests/fault_simulation/test_dashboard_rates.py`.
