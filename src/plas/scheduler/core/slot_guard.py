"""Decides whether a shard may serve a program that a resize can have moved."""

from collections.abc import Callable

from plas.protocol.calls import Error, Submit
from plas.protocol.moves import Move, MoveNeeded, Redirect
from plas.protocol.slots import ShardAddress, SlotMapCache
from plas.scheduler.core.call_index import list_call_keys
from plas.scheduler.log.transferred_keys import TransferredKeys

MAX_ABSENT_KEY_COUNT = 50_000
VERSIONED_OUTPUT_VERSION = 6
"""The first fleet version whose gateways put `Call.recovery_version` into response IDs."""


class SlotGuard:
    def __init__(
        self, address: ShardAddress, slot_maps: SlotMapCache, recovery_version: int = 0
    ) -> None:
        self.address = address
        self.slot_maps = slot_maps
        self._recovery_version = recovery_version
        self._absent_keys: set[tuple[int, ShardAddress, str | tuple[bytes, ...]]] = set()
        """A resize ID, a source, and a program key or call keys that this source lacks."""
        self.transferred_keys = TransferredKeys(slot_maps)

    def get_new_call_version(self) -> int:
        """Return the `Call.recovery_version` of a call that is admitted now."""
        slot_map = self.slot_maps.current
        is_enabled = slot_map.get_fleet_version() >= VERSIONED_OUTPUT_VERSION
        return slot_map.last_recovery_version if is_enabled else 0

    def get_min_call_version(self) -> int:
        """An open call from before the store's recovery can have had a result that is lost.

        An added cell has a recovery version too, which no recovery has written.
        """
        return self._recovery_version and min(self._recovery_version, self.get_new_call_version())

    def owns_slot(self, key: str) -> bool:
        return self.slot_maps.current.locate_key(key) == self.address

    def is_stale(self, key: str) -> bool:
        """Return whether the shard neither owns the slot of `key` nor is handing it over."""
        return self.address not in self.slot_maps.current.list_key_holders(key)

    def may_serve(self, key: str) -> bool:
        """Return whether the copy of `key` that the shard has acquired can be the current one.

        A store that is recovered during a resize can have forgotten that it exported a program.
        """
        slot_map = self.slot_maps.current
        resize = slot_map.resize
        # The recovery versions of releases before 0.5.0 are above every map version.
        if resize and resize.resize_id < self._recovery_version <= slot_map.version:
            return self.owns_slot(key)
        return not self.is_stale(key)

    def is_moving(self, key: str) -> bool:
        """Return whether the open resize has reassigned the slot of `key`."""
        return len(self.slot_maps.current.list_key_holders(key)) > 1

    def has_only_copy(self, key: str) -> bool:
        """Return whether the shard owns `key`, and knows that no other shard still has it."""
        is_shared = self.is_moving(key) and not all(
            self._is_absent(source, key)
            for source in self.slot_maps.current.list_key_holders(key)[1:]
        )
        return self.owns_slot(key) and not is_shared

    def may_admit(self, key: str, request: Submit) -> bool:
        """Return false if the call ID of `request` belongs to the shard to which `key` is moving.

        An inferred call's ID belongs to the source until that reports it as absent, and then to the
        target. The target can therefore keep that answer for the rest of the resize.
        """
        if not request.is_inferred or self.slot_maps.current.resize is None or self.owns_slot(key):
            return True
        return not self.transferred_keys.may_contain(list_call_keys(key, request))

    def accepts_move(self, move: Move) -> bool:
        """A recovery can have cancelled a move from before the store's minimum version."""
        slot_map = self.slot_maps.current
        resize_id = slot_map.resize.resize_id if slot_map.resize else None
        min_version = slot_map.min_map_versions.get(self.address[0], 0)
        return resize_id == move.resize_id and min_version <= move.map_version <= slot_map.version

    def build_redirect(self, request_id: int) -> Redirect:
        return Redirect(request_id, self.slot_maps.current.version)

    def mark_absent(self, move: Move, key: str | tuple[bytes, ...]) -> None:
        if len(self._absent_keys) >= MAX_ABSENT_KEY_COUNT:
            self._absent_keys.clear()  # A forgotten key only repeats its move.
        self._absent_keys.add((move.resize_id, move.source, key))

    def _is_absent(self, source: ShardAddress, key: str | tuple[bytes, ...]) -> bool:
        resize = self.slot_maps.current.resize
        return resize is not None and (resize.resize_id, source, key) in self._absent_keys

    def find_redirect(
        self,
        request_id: int,
        key: str,
        call_keys: tuple[bytes, ...],
        *,
        is_live: bool,
        is_present: bool,
        expects_calls: Callable[[], bool],
        submit: Submit | None = None,
        is_deletion: bool = False,
    ) -> Redirect | MoveNeeded | Error | None:
        """Return the reply to a request for `key`, unless this shard's state is authoritative.

        `call_keys` are missing from its call index. `is_present` tells whether it has the program,
        and `expects_calls` whether that can admit a call. If not, the call follows its alias.
        """
        if not self.owns_slot(key):
            return None if is_live else self.build_redirect(request_id)
        slot_map = self.slot_maps.current
        forwarded_version = submit.forwarded_version if submit else None
        if forwarded_version is not None and forwarded_version < slot_map.last_recovery_version:
            message = "a recovery has overtaken this request; resubmit the same request"
            return Error(request_id, "outcome_unknown", message)
        if (resize := slot_map.resize) is None:
            return None
        for index, source in enumerate(slot_map.list_key_holders(key)[1:]):
            knows_program = (is_present and not is_deletion) or self._is_absent(source, key)
            if knows_program and (not call_keys or self._is_absent(source, call_keys)):
                continue
            # In a further source, a retry could select an outdated copy of a program.
            lookup = None if index else submit
            move = Move(
                key,
                resize.resize_id,
                slot_map.version,
                source,
                self.address,
                call_keys,
                submit.alias if submit and submit.alias and not expects_calls() else b"",
                lookup.retry_key if lookup else b"",
                lookup is not None and lookup.is_retry,
                is_deletion,
            )
            return MoveNeeded(request_id, move)
        return None
