"""Writes the snapshot of the current protocol version, unless that version is released."""

import sys

from plas.protocol.versions import PROTOCOL_VERSION
from tests.formats.description import describe_formats
from tests.formats.snapshots import list_differences, read_release, read_snapshot, write_snapshot

stored, entries = read_snapshot(PROTOCOL_VERSION), describe_formats()
if stored and stored.release != read_release():
    sys.exit(f"release {stored.release} has protocol {PROTOCOL_VERSION}; raise PROTOCOL_VERSION")
print(*list_differences(stored.entries, entries) if stored else (), sep="\n")
write_snapshot(PROTOCOL_VERSION, entries)
