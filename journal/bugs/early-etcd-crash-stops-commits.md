# A crash of etcd just after a member went silent stopped commits

Found by a model, reviewing the resumption of etcd.

**Symptom.** If the primary's etcd crashed within 1.5 s after another member was cut off, commits stopped until all three ran.

**Cause.** The silent peer's last status had not timed out, so the member deleted etcd's data, and no quorum could admit it again.

**Fix.** The member decides only once each peer has sent a status after the crash, or has timed out.

A resumed etcd that crashed again before its first quorum also lost its data, because that data can be the cause of the crash. It
now does so only if, 5 s later, a peer has a quorum that can admit it, or all three members can start a new cluster.

**Cost.** A crashed etcd restarts up to 1.5 s later, and 5 s more after such a second crash.

**Test.** `test_commits_continue_if_etcd_crashes_just_after_a_member_is_cut_off` and the two tests after it, in
tests/store/election_simulation/test_clean_restarts.py.
