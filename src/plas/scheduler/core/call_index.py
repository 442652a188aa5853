"""A shard's index from the call IDs of inferred programs to those programs (P1).

The commit that admits a call logs its digest. Like the rest of a live program, the entry is then in
memory and in the log, and gets a row when the program leaves memory. The rows move with their
program, and remain with its tombstone.
"""

from collections.abc import Iterable

from plas.protocol import call_keys
from plas.protocol.call_keys import ANY_CALL, CALL_KEY_BYTES, CANONICAL_KEY_VERSION, build_call_keys
from plas.protocol.calls import ProgramRequest, Submit
from plas.protocol.routing import split_program_key
from plas.protocol.slots import SlotMapCache
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import Program
from plas.store.interface import ReadResult


def get_call_digest(request: Submit) -> bytes:
    """Return the digest under which the call is indexed, or b"" if its client names the program."""
    if not request.is_inferred:
        return b""
    return request.call_digest or call_keys.compute_call_digest(request.call_id)


def is_in_session(request: Submit) -> bool:
    """Within a session, a call ID is unique whatever its `prompt_cache_key`."""
    return request.is_session_alias or not call_keys.has_derived_root(request.program_id)


def list_call_keys(program_key: str, request: ProgramRequest) -> tuple[bytes, ...]:
    """Return the keys under which the call of `request` can be indexed, in order of precedence."""
    if type(request) is not Submit or not request.is_inferred:
        return ()
    digests = [get_call_digest(request)]
    if request.call_digest and is_in_session(request):
        digests.append(call_keys.compute_call_digest(request.call_id))
    if not request.retry_key:
        digests.insert(0, call_keys.compute_model_digest(digests[0], request.model_name))
        digests += (
            call_keys.compute_migrated_digest(key, id_hash)
            for id_hash in (call_keys.hash_id(request.call_id), ANY_CALL)
            for key in dict.fromkeys((program_key, call_keys.get_root(program_key)))
        )
    shared_keys = call_keys.build_shared_keys(program_key, digests)
    return (*build_call_keys(program_key, digests), *shared_keys)


def decode_entries(result: ReadResult, program_key: str) -> dict[bytes, str]:
    """Return the programs of the tenant of `program_key` that a read has found, by call key."""
    tenant, _ = split_program_key(program_key)
    entries = ((value[:CALL_KEY_BYTES], value[CALL_KEY_BYTES:].decode()) for value in result.values)
    return {call_key: key for call_key, key in entries if split_program_key(key)[0] == tenant}


class CallIndex:
    def __init__(self, commits: CommitQueue, slot_maps: SlotMapCache | None) -> None:
        self._commits = commits
        self._slot_maps = slot_maps
        self._program_keys: dict[bytes, str] = {}
        """The entries whose rows may be missing from the results of reads in flight."""
        self._exclusive_versions: dict[str, int] = {}
        """By exclusive program, the version of the slot map at its start. See `is_exclusive`."""

    def __len__(self) -> int:
        return len(self._program_keys)

    def get_root_version(self) -> int:
        """Return the `Submit.root_version` of the calls that the shard admits."""
        if self._slot_maps is None:
            return CANONICAL_KEY_VERSION
        return min(self._slot_maps.current.get_fleet_version(), CANONICAL_KEY_VERSION)

    def select_digest(self, request: Submit) -> bytes:
        """Return the digest for the new call of `request`."""
        is_canonical = self.get_root_version() == CANONICAL_KEY_VERSION
        if request.call_digest and request.is_inferred and is_canonical and is_in_session(request):
            return call_keys.compute_call_digest(request.call_id)
        return get_call_digest(request)

    def find_program(self, keys: tuple[bytes, ...], stored: dict[bytes, str]) -> str | None:
        """`stored` must have the entries for `keys` that the commit completing now has read."""
        for key in keys:
            if program_key := self._program_keys.get(key) or stored.get(key):
                return program_key
        return None

    def is_exclusive(self, program: Program, request: Submit) -> bool:
        """Return whether no other program can have admitted the call of `request`.

        Only a successor's own first call can name it before it exists. A later call without an ID
        that names it reaches another program only after a refusal or through a resize. So no read
        is needed while the successor has been in memory since its start, without either of these.
        """
        if self._exclusive_versions.get(program.key) != self._get_map_version():
            return False
        # With any other alias, a shard's error can have led the gateway to `program`.
        own_aliases = (b"", call_keys.get_root(program.program_id).encode())
        has_own_alias = request.alias == program.record.session_alias in own_aliases
        return has_own_alias and bool(request.retry_key)

    def record_start(self, program: Program, request: Submit) -> None:
        """Call this when `program` admits its first call."""
        is_resizing = self._slot_maps is not None and self._slot_maps.current.resize is not None
        is_successor = call_keys.list_first_digests(program.key) == [get_call_digest(request)]
        if is_successor and not is_resizing:
            self._exclusive_versions[program.key] = self._get_map_version()

    def record_refusal(self, program: Program) -> None:
        """Call this when `program` refuses a call, which a successor can then admit."""
        self._exclusive_versions.pop(program.key, None)

    def _get_map_version(self) -> int:
        return self._slot_maps.current.version if self._slot_maps else 0

    def add_calls(self, program: Program, digests: Iterable[bytes]) -> None:
        for key in build_call_keys(program.key, digests):
            if key not in self._program_keys:
                self._program_keys[key] = program.key
                program.unstored_call_keys.append(key)

    def store_calls(self, program: Program) -> None:
        """Write the rows of the program's new entries in the next commit, as it leaves memory."""
        self._exclusive_versions.pop(program.key, None)
        if program.unstored_call_keys:
            self._commits.add_call_keys(program.key, program.unstored_call_keys)
            program.unstored_call_keys = []

    def discard_stored_entries(self, stored_keys: dict[str, list[bytes]]) -> None:
        """Drop the entries whose rows a completed commit has written."""
        for keys in stored_keys.values():
            for key in keys:
                self._program_keys.pop(key, None)
