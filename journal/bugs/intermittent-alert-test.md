# The alert test failed now and then

Found by CI.

**Symptom.** `test_every_alert_fires_under_chaos_and_none_before_the_first_fault` missed `PlasSlowCommits` once.

**Cause.** The test was wrong: none of its faults made commits slow. The alert fired only because the few commits
that span a failover raised the mean latency, until enough fast ones had followed. In three runs it fired in 6 to 10
evaluations, against at least 18 for every other alert. The failing run had a failover of only 1.3 s.

**Fix.** The test also injects `store-slow-disk`, the fault that the alert is for. It then fired in 122 evaluations, in
both of two runs. The rules, the other faults and the assertions are unchanged.

**Cost.** The test takes about 30 s longer.
