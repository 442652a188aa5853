"""The log restores the lookup keys of exported programs."""

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.protocol.routing import build_program_key
from plas.scheduler.log.exported_programs import ExportedPrograms
from plas.scheduler.log.replay import Replay
from plas.scheduler.state.commits import encode_record
from plas.scheduler.state.records import CommitRecord

KEYS, LOOKUP_KEYS = [build_program_key("t", name) for name in "pqr"], [b"a", b"b"]
STEPS = st.tuples(
    st.sampled_from(KEYS),
    st.lists(st.sampled_from(LOOKUP_KEYS), max_size=2),
    st.sampled_from(["commit", "compaction", "truncation", "takeover"]),
)


@settings(derandomize=True, deadline=None)
@given(st.lists(STEPS))
def test_keys_survive_compactions_and_takeovers_until_their_removal(steps):
    retries, records, expected = ExportedPrograms({}), [], dict.fromkeys(KEYS, ())
    for changed_key, lookup_keys, event in steps:
        retries.set_lookup_keys(changed_key, lookup_keys)
        expected[changed_key] = lookup_keys
        changes = retries.take_changes(event in ("compaction", "truncation"))
        if event == "truncation":
            records.clear()
        records.append(encode_record(CommitRecord([], [], exported_programs=changes)))
        if event == "takeover":
            retries = ExportedPrograms(Replay(records).exported_programs)
        for key in KEYS:
            found = {item for item in LOOKUP_KEYS if retries.find_program(key, item) == key}
            assert found == set(expected[key])
