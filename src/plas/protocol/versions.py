"""The protocol versions that a release speaks. docs/design.md has the rules for a new one.

A protocol version names all formats: messages, stored records and the store's schema. The *fleet
version* is the one that a fleet writes.
"""

import re
from typing import NamedTuple

PROTOCOL_VERSION = 6
MIN_PROTOCOL_VERSION = 5
"""That of the previous release, if a fleet can be rolled from it to this one."""

_PATTERN = re.compile(rb"protocol (\d{1,9}), (?:up to (\d{1,9}), fleet at (\d{1,9}), )?")


class Versions(NamedTuple):
    """What one end of a connection states before its layout."""

    fleet_version: int = 0
    """0 if the node does not know it."""
    min_version: int = MIN_PROTOCOL_VERSION
    max_version: int = PROTOCOL_VERSION

    def encode(self) -> bytes:
        """Releases before 0.5.0 read the first number."""
        text = "protocol {min_version}, up to {max_version}, fleet at {fleet_version}, "
        return text.format_map(self._asdict()).encode()

    def describe_range(self) -> str:
        if self.min_version == self.max_version:
            return f"protocol version {self.max_version}"
        return f"protocol versions {self.min_version} to {self.max_version}"

    def find_conflict(self, peer: "Versions") -> str | None:
        """Say why this node cannot talk to `peer`, unless both speak the later fleet version."""
        fleet_version = max(self.fleet_version, peer.fleet_version)
        version = fleet_version or max(self.min_version, peer.min_version)
        if version > min(self.max_version, peer.max_version):
            remedy = "upgrade the older one"
        elif version < max(self.min_version, peer.min_version):
            remedy = "run `plas upgrade --finalize` of the older one first"
        else:
            return None
        fleet = f", but the fleet version is {fleet_version}" * bool(fleet_version)
        return (
            f"peer has {peer.describe_range()} and this node {self.describe_range()}{fleet}; "
            f"{remedy}"
        )


def split_greeting(greeting: bytes) -> tuple[Versions | None, bytes]:
    """Return the versions and the layout that a node of any release has stated."""
    if (match := _PATTERN.match(greeting)) is None:
        return None, greeting
    versions = Versions(int(match[3] or 0), int(match[1]), int(match[2] or match[1]))
    return versions, greeting[match.end() :]
