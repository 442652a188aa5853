# The limit on active programs ignored weights

**Found by** a model, testing the candidate for 0.4.0. In an overload of prompts of 2,000 tokens, tenants of weights 3 and 1 got a
service ratio of 1.00.

**Cause.** Small prompts fill the slots before the backlog reaches its limit, and only a rejection by the backlog made a heavier
tenant yield. The slots were divided equally.

**Fix.** A rejection for lack of slots also makes heavier tenants yield for 15 s. Weighted slot counts would divide programs, not
service. A tenant with few slots does not yield, because a burst can fill the slots before it has any usage. The simulator gives a
ratio of 2.75 with two tenants and 2.77 with five, instead of 1.00 and 1.24.

**Cost.** Those runs admit up to 0.5% fewer programs. The limit and the progress bound are unchanged.

**Tests.** tests/policy/test_tenant_fairness.py.
