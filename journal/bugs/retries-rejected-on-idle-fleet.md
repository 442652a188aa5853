# A rejected program's retries got 429 on an idle fleet

**Found by** a model, testing the code for 0.4.0.

**Symptoms.** After a few long programs, a tenant started a tiny one every 3 s on two idle engines. A program that had been rejected
once got 429 for 200 s, while every first request was admitted.

**Cause.** Retries are paced by the expected service of recently admitted programs, less the service given. The expectation is the
tenant's mean, and nothing removed the rest when a program turned out to be short.

**Fix.** A scheduling pass that finds fewer calls than engines resets that difference. So does each measurement that finds no
backlog, and foreground calls on less than a quarter of the engines' time.

**Cost.** Retries enter faster under such a light load. On a busier fleet, an overestimate still delays them
until the tenant's mean has adapted. An admitted program can still grow, so its idleness does not show that its estimate
was too high. That case has an expected failure in `tests/policy/test_known_issues.py`.

**Test.** `test_overestimated_programs_do_not_delay_retries_on_an_idle_fleet` and its variant for a light load, in `tests/policy/test_admission.py`.
