"""Which attempt last used each block of vLLM's prefix cache, so that its blocks can be released."""

from collections.abc import Sequence
from typing import Any

import msgspec

from vllm_plugin.protocol import Release

_Owner = tuple[str, int]
"""Session ID and attempt ID."""


class _BlockRecord(msgspec.Struct, gc=False):
    block_hash: bytes
    owner: _Owner | None
    """None if several sessions have used the block."""


class ContextIndex:
    """Holds at most one record for each block of vLLM's `BlockPool`."""

    def __init__(self, pool: Any) -> None:
        self._pool = pool
        self._records: dict[int, _BlockRecord] = {}
        self._positions: dict[_Owner, dict[int, int]] = {}
        """The position of each block's first token, by owner and block ID, last block first."""

    def record_context(self, owner: _Owner, blocks: Sequence[Any], block_tokens: int) -> None:
        """Assign a request's `blocks` to `owner`, except those that another session has used."""
        for index in reversed(range(len(blocks))):
            block = blocks[index]
            if block.block_hash is None:
                continue
            record = self._records.get(block.block_id)
            is_shared = (
                record is not None
                and record.block_hash == block.block_hash
                and (record.owner is None or record.owner[0] != owner[0])
            )
            self._remove_owner(block.block_id)
            if not is_shared:
                self._records[block.block_id] = _BlockRecord(block.block_hash, owner)
                self._positions.setdefault(owner, {})[block.block_id] = index * block_tokens

    def release_context(self, release: Release) -> None:
        """Make the released blocks that no request uses the next ones to be evicted."""
        positions = self._positions.get((release.session_id, release.attempt_id), {})
        blocks = [
            block
            for block_id, position in positions.items()
            if position >= release.kept_tokens
            and not (block := self._pool.blocks[block_id]).ref_cnt
            and block.block_hash == self._records[block_id].block_hash
        ]
        for block in blocks:
            self._pool.free_block_queue.remove(block)
        self._pool.free_block_queue.prepend_n(blocks)

    def _remove_owner(self, block_id: int) -> None:
        if (record := self._records.get(block_id)) and (owner := record.owner):
            record.owner = None
            del self._positions[owner][block_id]
            if not self._positions[owner]:
                del self._positions[owner]
