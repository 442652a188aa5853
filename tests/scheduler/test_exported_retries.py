"""The log restores the retry keys of exported programs."""

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.routing import build_program_key
from plas.scheduler.core.commits import encode_record
from plas.scheduler.log.exported_retries import ExportedRetries
from plas.scheduler.log.records import CommitRecord
from plas.scheduler.log.replay import Replay

KEYS, RETRY_KEYS = [build_program_key("t", name) for name in "pqr"], [b"a", b"b"]
STEPS = st.tuples(
    st.sampled_from(KEYS),
    st.lists(st.sampled_from(RETRY_KEYS), max_size=2),
    st.sampled_from(["commit", "compaction", "truncation", "takeover"]),
)


@settings(derandomize=True, deadline=None)
@given(st.lists(STEPS))
def test_keys_survive_compactions_and_takeovers_until_their_removal(steps):
    retries, records, expected = ExportedRetries({}), [], dict.fromkeys(KEYS, ())
    for changed_key, retry_keys, event in steps:
        retries.set_retry_keys(changed_key, retry_keys)
        expected[changed_key] = retry_keys
        changes = retries.take_changes(event in ("compaction", "truncation"))
        if event == "truncation":
            records.clear()
        records.append(encode_record(CommitRecord([], [], exported_retries=changes)))
        if event == "takeover":
            retries = ExportedRetries(Replay(records).exported_retries)
        for key in KEYS:
            found = {item for item in RETRY_KEYS if retries.find_program(key, item) == key}
            assert found == set(expected[key])
