"""The programs that were live until a resize exported them, and have not been purged.

Until its import, no shard has such a program in memory, so only this table leads a request to it.
Its *lookup keys* are the retry keys of its abandoned calls, and its aliases. A program with open
calls also has its own key, so that its source can resume it if the move is cancelled.
"""

from collections.abc import Iterator

from plas.protocol.call_keys import get_root


class ExportedPrograms:
    def __init__(self, logged_keys: dict[str, list[bytes]]) -> None:
        """`logged_keys` has the lookup keys by program key."""
        self._lookup_keys: dict[str, list[bytes]] = {}
        self._program_keys: dict[tuple[str, bytes], str] = {}
        """By root and lookup key."""
        self._changes: dict[str, list[bytes]] = {}
        for key, lookup_keys in logged_keys.items():
            self.set_lookup_keys(key, lookup_keys)

    def __contains__(self, key: str) -> bool:
        return key in self._lookup_keys

    def __iter__(self) -> Iterator[str]:
        return iter(self._lookup_keys)

    def set_lookup_keys(self, key: str, lookup_keys: list[bytes]) -> None:
        """An empty list removes the program."""
        if not lookup_keys and key not in self._lookup_keys:
            return
        root, self._changes[key] = get_root(key), lookup_keys
        for lookup_key in self._lookup_keys.pop(key, ()):
            if self._program_keys.get((root, lookup_key)) == key:
                del self._program_keys[root, lookup_key]
        if lookup_keys:
            self._lookup_keys[key] = lookup_keys
            self._program_keys.update({(root, lookup_key): key for lookup_key in lookup_keys})

    def find_program(self, key: str, lookup_key: bytes) -> str:
        """Return the key of a program with the root of `key` and that lookup key, or ""."""
        return self._program_keys.get((get_root(key), lookup_key), "")

    def take_changes(self, is_compaction: bool) -> dict[str, list[bytes]]:
        """Return `CommitRecord.exported_programs` for the next commit."""
        changes, self._changes = self._changes, {}
        return changes | self._lookup_keys if is_compaction else changes
