"""vLLM's KV events, and the programs whose contexts they show to be evicted.

vLLM frees the blocks of a context together and evicts them from the last one on. The removal of a
program's newest block therefore starts the eviction of its whole context, and only that block is
tracked.
"""

from collections import OrderedDict

import msgspec

from plas.engine.simulated.prefix_cache import Owner

BlockHash = int | bytes
HOST_MEDIUM = "CPU"
DEVICE_MEDIA = ("GPU", None)
MAX_OWNER_COUNT = 1 << 16
"""Some connectors announce the blocks that they store, but never their removal."""


class _Event(msgspec.Struct, tag=True, gc=False):
    pass


class BlockStored(_Event):
    block_hashes: list[BlockHash]
    block_size: int = 0
    medium: str | None = None
    group_idx: int | None = None
    kv_cache_spec_kind: str | None = None
    session_id: str | None = None
    parent_block_hash: BlockHash | None = None


class BlockRemoved(_Event):
    block_hashes: list[BlockHash]
    medium: str | None = None
    group_idx: int | None = None


class AllBlocksCleared(_Event):
    pass


KvEvent = BlockStored | BlockRemoved | AllBlocksCleared


class KvEventBatch(msgspec.Struct, array_like=True, gc=False):
    timestamp: float
    events: list[KvEvent]


class NewestBlocks:
    """The newest block of each program in one medium."""

    def __init__(self) -> None:
        self.by_owner: dict[Owner, BlockHash] = {}
        self._owners: OrderedDict[BlockHash, Owner] = OrderedDict()
        """A `dict` would scan its deleted entries to find the oldest."""

    def store_block(self, block_hash: BlockHash, owner: Owner) -> None:
        self.remove_blocks([block_hash, self.by_owner.get(owner, block_hash)])
        self.by_owner[owner], self._owners[block_hash] = block_hash, owner
        if len(self._owners) > MAX_OWNER_COUNT:
            self.remove_blocks([next(iter(self._owners))])

    def remove_blocks(self, block_hashes: list[BlockHash]) -> list[Owner]:
        """Return the programs whose newest block is among `block_hashes`."""
        if self._owners.keys().isdisjoint(block_hashes):
            return []
        owners = [self._owners.pop(item) for item in block_hashes if item in self._owners]
        for owner in owners:
            del self.by_owner[owner]
        return owners


class BlockTracker:
    """Follows one uninterrupted sequence of events."""

    def __init__(self) -> None:
        self._device = NewestBlocks()
        self._host = NewestBlocks()
        self._ignored_groups: set[int | None] = set()
        self._device_owners: dict[BlockHash, Owner] | None = None
        """Events of host memory name no session, so from the first one on all blocks are kept."""

    def has_context(self, owner: Owner) -> bool:
        return owner in self._device.by_owner or owner in self._host.by_owner

    def has_host_events(self) -> bool:
        return self._device_owners is not None

    def store_blocks(self, event: BlockStored, owner: Owner | None) -> None:
        """Apply `event`, whose session belongs to `owner`."""
        # Sliding windows and recurrent states drop blocks of contexts that are still cached.
        if event.kv_cache_spec_kind not in (None, "full_attention", "mla_attention"):
            self._ignored_groups.add(event.group_idx)
        if not event.block_hashes or event.group_idx in self._ignored_groups:
            return
        newest_hash = event.block_hashes[-1]
        if event.medium in DEVICE_MEDIA and owner is not None:
            self._device.store_block(newest_hash, owner)
            if self._device_owners is not None:
                self._device_owners.update(dict.fromkeys(event.block_hashes, owner))
        elif event.medium == HOST_MEDIUM:
            if self._device_owners is None:
                self._device_owners = {block: key for key, block in self._device.by_owner.items()}
            if (owner := owner or self._device_owners.get(newest_hash)) is not None:
                self._host.store_block(newest_hash, owner)

    def remove_blocks(self, event: BlockRemoved) -> list[Owner]:
        """Return the programs that `event` evicts from its medium."""
        if event.group_idx in self._ignored_groups:
            return []
        if event.medium == HOST_MEDIUM:
            return self._host.remove_blocks(event.block_hashes)
        if event.medium not in DEVICE_MEDIA:
            return []
        if self._device_owners is not None:
            for block_hash in event.block_hashes:
                self._device_owners.pop(block_hash, None)
        return self._device.remove_blocks(event.block_hashes)

    def clear_device(self) -> list[Owner]:
        """Return all programs that had a context on the device."""
        owners, self._device = list(self._device.by_owner), NewestBlocks()
        self._device_owners = None
        return owners
