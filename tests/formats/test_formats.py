"""No wire, record or schema format changes without a new protocol version and a gate."""

import pytest

from plas.protocol.versions import PROTOCOL_VERSION
from tests.formats.description import SOURCE_DIRECTORY, describe_formats
from tests.formats.snapshots import (
    COMMAND,
    GATES,
    iterate_violations,
    list_differences,
    read_release,
    read_snapshot,
)

RELEASED = {
    "migration.sqlite.0015": "1234",
    "procedure.hold_store": "version bigint",
    "protocol.Closed": "map, closed",
    "protocol.Ping": "array, tag Ping",
    "protocol.Ping.00": "role: union = 'gateway'",
    "protocol.Ping.00|'gateway'": "",
    "protocol.Ping.01": "map_version: int = 0",
    "protocol.ToScheduler": "union",
    "protocol.ToScheduler|protocol.Ping": "",
    "routines.recovery": "1234",
}
GATED_FILE, UNGATED_FILE = "store/migrations/sqlite/0006_initial.sql", "protocol/priority.py"


def test_formats_equal_their_snapshot():
    stored = read_snapshot(PROTOCOL_VERSION)
    assert stored is not None, f"protocol {PROTOCOL_VERSION} has no snapshot; run `{COMMAND}`"
    remedy = f"protocol {PROTOCOL_VERSION} is unreleased, so run `{COMMAND}` and commit the result"
    if stored.release != read_release():
        remedy = (
            f"release {stored.release} has these formats, so undo the change, or raise "
            "PROTOCOL_VERSION and gate it as docs/design.md says under 'Rolling upgrades'"
        )
    if differences := list_differences(stored.entries, describe_formats()):
        pytest.fail("\n".join([f"a format has changed; {remedy}", *differences]), pytrace=False)


def test_changes_since_the_previous_version_are_gated():
    previous = read_snapshot(PROTOCOL_VERSION - 1)
    current = read_snapshot(PROTOCOL_VERSION)
    assert (
        list(iterate_violations(previous.entries, current.entries, GATES, SOURCE_DIRECTORY)) == []
    )


@pytest.mark.parametrize(
    ("changes", "gate", "expected"),
    [
        ({"protocol.Ping.02": "zone: str = ''"}, GATED_FILE, None),
        ({"protocol.Ping.02": "zone: str = ''"}, None, "has no gate"),
        ({"protocol.Ping.02": "zone: str = ''"}, UNGATED_FILE, "does not check"),
        ({"protocol.Ping.02": "zone: str"}, GATED_FILE, "needs a default"),
        ({"protocol.Ping.01": "zone: int = 0"}, GATED_FILE, "has changed"),
        ({"protocol.Ping.01": "map_version: int = 1"}, GATED_FILE, "has changed"),
        ({"protocol.Ping.01": "legacy_map_version: int = 0"}, None, None),
        ({"protocol.Ping.01": None}, GATED_FILE, "is removed"),
        ({"protocol.Ping.00|'proxy'": ""}, None, "has no gate"),
        ({"protocol.Closed.zone": "str = ''"}, GATED_FILE, "rejects unknown fields"),
        ({"protocol.ToScheduler|protocol.Pong": ""}, None, "has no gate"),
        ({"protocol.Pong": "array, tag Pong", "protocol.Pong.00": "a: int"}, GATED_FILE, None),
        ({"migration.sqlite.0015": "5678"}, GATED_FILE, "has changed"),
        ({"migration.sqlite.0016": "5678", "routines.recovery": "5678"}, None, None),
        ({"procedure.hold_store": "version text"}, GATED_FILE, "has changed"),
    ],
)
def test_violation_is_found(changes, gate, expected):
    changed = {key: text for key, text in (RELEASED | changes).items() if text is not None}
    gates = {next(iter(changes)): gate} if gate else {}
    violations = list(iterate_violations(RELEASED, changed, gates, SOURCE_DIRECTORY))
    assert [expected in text for text in violations] == [True] * bool(expected), violations
