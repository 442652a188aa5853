"""Decides whether a shard may serve a program that is not live in it."""

from plas.protocol.moves import Move, MoveNeeded, Redirect
from plas.protocol.slots import ShardAddress, SlotMapCache
from plas.store.interface import ProgramStatus, StoredProgram

MAX_ABSENT_KEY_COUNT = 50_000


class SlotGuard:
    def __init__(self, address: ShardAddress, slot_maps: SlotMapCache) -> None:
        self.address = address
        self.slot_maps = slot_maps
        self._absent_keys: set[tuple[int, str]] = set()
        """With their resize IDs, incoming programs that their source shards do not have."""

    def owns_slot(self, key: str) -> bool:
        return self.slot_maps.current.locate_key(key, self.address[0]) == self.address

    def is_resizing(self) -> bool:
        return self.slot_maps.current.resize is not None

    def accepts_move(self, move: Move) -> bool:
        slot_map = self.slot_maps.current
        resize_id = slot_map.resize.resize_id if slot_map.resize else None
        return resize_id == move.resize_id and slot_map.version >= move.map_version

    def build_redirect(self, request_id: int) -> Redirect:
        return Redirect(request_id, self.slot_maps.current.version)

    def mark_absent(self, move: Move) -> None:
        if len(self._absent_keys) >= MAX_ABSENT_KEY_COUNT:
            self._absent_keys.clear()  # A forgotten key only repeats its move.
        self._absent_keys.add((move.resize_id, move.key))

    def find_detour(self, key: str, stored: StoredProgram | None) -> Redirect | MoveNeeded | None:
        """Return the reply to requests for `key`, unless its row `stored` is authoritative."""
        if not self.owns_slot(key):
            return self.build_redirect(0)
        slot_map = self.slot_maps.current
        resize = slot_map.resize
        if resize is None or (resize.resize_id, key) in self._absent_keys:
            return None
        source = resize.source.get_shard(slot_map.compute_key_slot(key, self.address[0]))
        is_imported = stored and stored.status in (ProgramStatus.DORMANT, ProgramStatus.DELETED)
        if is_imported or source == self.address:
            return None
        return MoveNeeded(0, Move(key, resize.resize_id, slot_map.version, source, self.address))
