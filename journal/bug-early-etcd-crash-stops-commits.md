# A crash of etcd just after a member went silent stopped commits

Found by a model, reviewing the resumption of etcd.

**Symptom.** If the primary's etcd crashed within 1.5 s after another member was cut off, commits stopped until all three ran.

**Cause.** The silent peer's last status had not timed out, so the member deleted etcd's data, and no quorum could admit it again.

**Fix.** The member decides only once each peer has sent a status after the crash, or has timed out.

**Open.** A resumed etcd that crashes again before its first quorum loses its data, because that data can be the cause of the crash.

**Cost.** A crashed etcd restarts up to 1.5 s later.

**Test.** `test_commits_continue_if_etcd_crashes_just_after_a_member_is_cut_off` in tests/store/election_simulation/test_clean_restarts.py.
