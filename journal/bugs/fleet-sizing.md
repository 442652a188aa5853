# Recording, planning and comparing sized fleets wrongly

Found by a model, testing 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| `plan` gave 3 engines where 6 were needed, or no fleet at all | `alone_s` assumed speed 1 | It uses the fleet's mean speed, as does the load. `mixed-speed` has a mean of 1, so no published score changes |
| With mixed speeds, `plan` depended on the order of enrolment (found by a second model) | A smaller fleet gets the first speeds | `record` interleaves them |
| `record` dropped calls of a program with two models | Both models count a program's calls from 1 | A recorded call names its model |
| Contexts grew up to 16 times with dropped reasoning, and prompts with a dropped reminder counted as new | A `parent` can only extend a whole prompt and output | Such calls list the text that they share as prefix parts, which come from the parent's prompt or the cached tokens |
| `plan` rejected a long context, and lost a host tier | The metadata lacked both | `context_tokens` and `engine_preset` |
| `sweep` replaced the recorded cache, and ignored `--loads` for files | It had its own defaults | One function reads the engines, and the options of scenarios are rejected |
| `compare` merged other settings across fleet sizes, and other workloads with other seeds | Labels were chosen per size, and only equal seeds were compared | Labels cover a whole demand, and `source_digest` names what else made a file |

`test_plan_reports_an_unreachable_target` relied on the first bug for its target, and now asks for a slowdown of 1.0001.

**Cost.** A program that drops text in each of n calls has about n²/2 prefix parts in the file.

**Tests.** tests/bench/test_recorded_fleets.py.
