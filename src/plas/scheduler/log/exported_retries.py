"""The abandoned calls of programs that a resize has exported, but not yet purged.

Until its import, no shard has such a program in memory, so only this table leads a retry to it.
"""

from plas.protocol.call_keys import get_root


class ExportedRetries:
    def __init__(self, logged_keys: dict[str, list[bytes]]) -> None:
        """`logged_keys` has the retry keys by program key."""
        self._retry_keys: dict[str, list[bytes]] = {}
        self._program_keys: dict[tuple[str, bytes], str] = {}
        """By root and retry key."""
        self._changes: dict[str, list[bytes]] = {}
        for key, retry_keys in logged_keys.items():
            self.set_retry_keys(key, retry_keys)

    def set_retry_keys(self, key: str, retry_keys: list[bytes]) -> None:
        """An empty list removes the program."""
        if not retry_keys and key not in self._retry_keys:
            return
        root, self._changes[key] = get_root(key), retry_keys
        for retry_key in self._retry_keys.pop(key, ()):
            if self._program_keys.get((root, retry_key)) == key:
                del self._program_keys[root, retry_key]
        if retry_keys:
            self._retry_keys[key] = retry_keys
            self._program_keys.update({(root, retry_key): key for retry_key in retry_keys})

    def find_program(self, key: str, retry_key: bytes) -> str:
        """Return the key of a program with the root of `key` and that retry key, or ""."""
        return self._program_keys.get((get_root(key), retry_key), "")

    def take_changes(self, is_compaction: bool) -> dict[str, list[bytes]]:
        """Return `CommitRecord.exported_retries` for the next commit."""
        changes, self._changes = self._changes, {}
        return changes | self._retry_keys if is_compaction else changes
