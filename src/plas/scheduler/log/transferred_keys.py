"""The call keys that a resize's source has reported as absent, so that a target can admit them.

The source still serves its live programs, and must not admit such a call too. It logs the keys in
the commit that reports them, so that its next owner can admit all other calls.
"""

from plas.protocol.slots import SlotMapCache
from plas.scheduler.state.records import TransferredKeysRecord

MAX_KEY_COUNT = 600_000
IDENTIFYING_KEY_COUNT = 3
"""Those of `list_call_keys` that can index a new call. Later ones can match other calls too."""


class TransferredKeys:
    def __init__(self, slot_maps: SlotMapCache) -> None:
        self._slot_maps = slot_maps
        self._untracked_version = slot_maps.current.version
        """The keys are incomplete for a resize that began in this map version or before it."""
        self._resize_id = 0
        self._keys: set[bytes] = set()
        self._new_keys: list[bytes] = []
        self._has_changed = True

    def restore(self, record: TransferredKeysRecord) -> None:
        self._untracked_version, self._resize_id = record.untracked_version, record.resize_id
        self._keys, self._has_changed = set(record.call_keys), False

    def add(self, resize_id: int, call_keys: tuple[bytes, ...]) -> None:
        if resize_id > self._resize_id:
            self._resize_id, self._keys, self._new_keys = resize_id, set(), []
        if len(self._keys) >= MAX_KEY_COUNT:
            self._untracked_version = self._slot_maps.current.version
        else:
            new_keys = [key for key in call_keys[:IDENTIFYING_KEY_COUNT] if key not in self._keys]
            self._keys.update(new_keys)
            self._new_keys += new_keys
        self._has_changed = True

    def may_contain(self, call_keys: tuple[bytes, ...]) -> bool:
        resize = self._slot_maps.current.resize
        is_tracked = resize is not None and resize.resize_id > self._untracked_version
        return not is_tracked or not self._keys.isdisjoint(call_keys[:IDENTIFYING_KEY_COUNT])

    def take_changes(self, is_compaction: bool) -> TransferredKeysRecord | None:
        """Return `CommitRecord.transferred_keys` for the next commit."""
        if not (self._has_changed or is_compaction):
            return None
        if self._slot_maps.current.resize is None:
            self._keys.clear()
        call_keys = list(self._keys) if is_compaction else self._new_keys
        self._new_keys, self._has_changed = [], False
        return TransferredKeysRecord(self._untracked_version, self._resize_id, call_keys)
