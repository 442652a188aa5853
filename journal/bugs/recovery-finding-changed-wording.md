# A recovery's report of lost programs changed its wording

Found by a model, rerunning the reproductions of fixed bugs before 0.6.0.

**Symptom.** After the target of an open resize was restored, `plas recover` still refused and reported the loss. But its finding
lacked the phrase "programs are lost", which 0.5.0 prints, so a script that searched for that phrase missed the loss.

**Cause.** The finding was reworded when recoveries began to keep the programs of earlier sources, and no test covered its end.

**Fix.** The condition follows the phrase: "those programs are lost unless a store has them". There is no cost.

**Tests.** `test_restore_during_a_resize_keeps_what_the_intact_cell_has` in tests/fault_simulation/test_recovery.py.
