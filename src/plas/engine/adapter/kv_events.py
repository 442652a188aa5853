"""vLLM's KV events, and the programs whose contexts they show to be evicted.

vLLM frees the blocks of a context together and evicts them from the last one on. The removal of a
program's newest block therefore starts the eviction of its whole context, and only that block is
tracked.
"""

import msgspec

from plas.engine.simulated.prefix_cache import Owner

BlockHash = int | bytes
HOST_MEDIUM = "CPU"
DEVICE_MEDIA = ("GPU", None)


class _Event(msgspec.Struct, tag=True, gc=False):
    pass


class BlockStored(_Event):
    block_hashes: list[BlockHash]
    block_size: int = 0
    medium: str | None = None
    group_idx: int | None = None
    kv_cache_spec_kind: str | None = None
    session_id: str | None = None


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
        self._owners: dict[BlockHash, Owner] = {}

    def store_block(self, block_hash: BlockHash, owner: Owner) -> None:
        self.remove_blocks([block_hash, self.by_owner.get(owner, block_hash)])
        self.by_owner[owner], self._owners[block_hash] = block_hash, owner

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
        self.device = NewestBlocks()
        self.host = NewestBlocks()
        self.host_block_count = 0
        self.host_cache_tokens = 0
        """The most tokens that host memory has held."""
        self._block_tokens = 0
        self._ignored_groups: set[int | None] = set()
        self._device_owners: dict[BlockHash, Owner] | None = None
        """Events of host memory name no session, so from the first one on all blocks are kept."""

    def store_blocks(self, event: BlockStored, owner: Owner | None) -> None:
        """Apply `event`, whose session belongs to `owner`."""
        # Sliding windows and recurrent states drop blocks of contexts that are still cached.
        if event.kv_cache_spec_kind not in (None, "full_attention", "mla_attention"):
            self._ignored_groups.add(event.group_idx)
        if not event.block_hashes or event.group_idx in self._ignored_groups:
            return
        newest_hash = event.block_hashes[-1]
        if event.medium in DEVICE_MEDIA and owner is not None:
            self._block_tokens = event.block_size
            self.device.store_block(newest_hash, owner)
            if self._device_owners is not None:
                self._device_owners.update(dict.fromkeys(event.block_hashes, owner))
        elif event.medium == HOST_MEDIUM:
            self.host_block_count += len(event.block_hashes)
            host_tokens = self.host_block_count * (event.block_size or self._block_tokens)
            self.host_cache_tokens = max(self.host_cache_tokens, host_tokens)
            if self._device_owners is None:
                self._device_owners = {block: key for key, block in self.device.by_owner.items()}
            if (owner := owner or self._device_owners.get(newest_hash)) is not None:
                self.host.store_block(newest_hash, owner)

    def remove_device_blocks(self, event: BlockRemoved) -> list[Owner]:
        """Return the programs that `event` evicts from the device."""
        if event.group_idx in self._ignored_groups:
            return []
        if self._device_owners is not None:
            for block_hash in event.block_hashes:
                self._device_owners.pop(block_hash, None)
        return self.device.remove_blocks(event.block_hashes)

    def remove_host_blocks(self, event: BlockRemoved) -> list[Owner]:
        """Return the programs that `event` evicts from host memory."""
        if event.group_idx in self._ignored_groups:
            return []
        self.host_block_count = max(0, self.host_block_count - len(event.block_hashes))
        return self.host.remove_blocks(event.block_hashes)

    def clear_device(self) -> list[Owner]:
        """Return all programs that had a context on the device."""
        owners, self.device = list(self.device.by_owner), NewestBlocks()
        self._device_owners = None
        return owners
