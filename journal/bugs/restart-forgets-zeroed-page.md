# A restart made a member forget its zeroed page

Found by a model, reviewing the scan for zeroed pages.

**Symptom.** A standby that restarted between its scan and its copy kept the damaged page, and `plas status` exited with 0.

**Cause.** The scan overwrites a zeroed page's header, so that no write reuses it. The next scan looked only for zeros.

**Fix.** That header counts as damage too, without a comparison with a peer.

**Cost.** One needless copy, if WAL replay has restored the page only in memory at the time of the scan.

**Test.** `test_standby_replaces_a_page_that_it_invalidated_before_a_restart` in tests/store/test_member_zeroed_pages.py.
