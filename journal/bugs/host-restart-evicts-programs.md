# The restart of an engine host evicted idle programs

**Found by:** a model, restarting a host under 600 conversations.

**Symptom:** A third of the conversations continued as new programs without attained service.

**Cause:** The limit on live programs followed the usable engines of each tick, and an alias leads
only to a live program.

**Fix:** The limit follows the highest engine count of the last 5 minutes. A new owner starts from
the count that its live programs need.

**Cost:** Memory is released 5 minutes later after a scale-in.

**Test:** `test_idle_programs_stay_live_while_engines_restart` in
`tests/scheduler/test_engine_absence.py`.
