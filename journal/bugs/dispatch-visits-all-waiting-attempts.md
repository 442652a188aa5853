# Each dispatch visited all attempts that waited for its server

**Found by** a model, with the fault simulation's `--server-bursts`.

**Symptom.** One event of a host made 109,000 function calls on seed 4, and 95,000 on seeds 0 and 2, with a ceiling of 100,000.

**Cause.** Every command sorted the waiting attempts, offered each a slot, and counted the long streams.

**Fix.** A command offers only its own attempt, by the ranks at which the latest full pass met pacing or a full server. A pass
follows a freed slot, a first token or a timer. The reserve keeps its counts. The three seeds peak at 14,000 to 17,000 calls.

**Cost.** An attempt that pacing holds is offered every 0.1 s, and no longer at each command too.

**Tests.** tests/engine/test_server_promotion.py and tests/fault_simulation/test_bursts.py. The latter's planted fault, a
connection without limits, now reaches only 22,000 calls, so that test also slows each dispatch.
