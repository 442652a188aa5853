"""Finds the program of each request: through the call index, in memory, or in the store."""

from collections.abc import Callable
from functools import partial
from itertools import islice

from msgspec.structs import replace

from plas.protocol.call_keys import build_successor_id
from plas.protocol.calls import (
    DeleteCall,
    DeleteProgram,
    Error,
    ProgramRequest,
    Submit,
    Unsubscribe,
)
from plas.protocol.routing import build_program_key, split_program_key
from plas.scheduler.core.admission_queue import AdmissionQueue
from plas.scheduler.core.aliases import Aliases
from plas.scheduler.core.call_index import (
    CallIndex,
    decode_entries,
    get_call_digest,
    list_call_keys,
)
from plas.scheduler.core.client_connections import ClientConnections
from plas.scheduler.core.held_retries import HeldRetries
from plas.scheduler.core.lookups import Lookups
from plas.scheduler.core.programs import Programs
from plas.scheduler.core.slot_guard import SlotGuard
from plas.scheduler.core.submission import build_read_error
from plas.scheduler.core.waiters import Waiters
from plas.scheduler.state.abandoned import AbandonedCalls
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import Program, create_program
from plas.scheduler.state.lost_data import LOST_ROW, build_lost_program, is_program_lost
from plas.scheduler.state.reads import PendingRead, build_loss_error
from plas.store.interface import (
    TOMBSTONE_STATUSES,
    ProgramStatus,
    ReadProgram,
    ReadResult,
    StoredProgram,
)

MAX_LOOKUPS_PER_READ = 256
MAX_REQUESTS_PER_EVENT = 256
"""The reads of one commit serve this many requests, and the others read their programs again. Each
read serves at least one, or a program with many requests would starve the reads behind its own."""

_LOADABLE_STATUSES = (ProgramStatus.DORMANT, *TOMBSTONE_STATUSES)
_DELETION_TYPES = (DeleteProgram, DeleteCall)
"""During a resize, these wait for the purge of the source's copy."""

QueuedRequest = tuple[int, ProgramRequest, tuple[bytes, ...]]
"""A peer, its request, and the call keys to look up before the request is served."""


class ProgramLoader:
    """Passes the requests that name one program to `serve_request` in their order of arrival."""

    def __init__(
        self,
        *,
        has_store: bool,
        commits: CommitQueue,
        lookups: Lookups,
        programs: Programs,
        call_index: CallIndex,
        aliases: Aliases,
        waiters: Waiters,
        admission_queue: AdmissionQueue,
        abandoned: AbandonedCalls,
        held_retries: HeldRetries,
        guard: SlotGuard | None,
        serve_request: Callable[[int, ProgramRequest, Program, float], None],
        undo_move: Callable[[StoredProgram, float], bool],
    ) -> None:
        self.loading: dict[str, list[QueuedRequest]] = {}
        """The requests that wait for a read from the store, by the key that they name."""
        self._has_store = has_store
        self._commits = commits
        self._lookups = lookups
        self._programs = programs
        self._call_index = call_index
        self._aliases = aliases
        self._waiters = waiters
        self._admission_queue = admission_queue
        self._abandoned = abandoned
        self._held_retries = held_retries
        self._guard = guard
        self._serve_request = serve_request
        self._undo_move = undo_move
        self._client_connections = ClientConnections()
        self._event = 0, 0.0
        """The commit number and the time for which `_served_count` holds."""
        self._served_count = 0
        self._indexed_keys: dict[tuple[int, int], str] = {}
        """By peer and request ID, the key in `loading` to which the call index sent a request."""

    def handle_request(self, peer: int, request: ProgramRequest, now: float) -> None:
        connection_id = getattr(request, "connection_id", None)
        if connection_id and not self._client_connections.accept_connection(
            request.tenant, connection_id
        ):
            message = "the client has replaced the connection of this request"
            self._commits.add_reply(peer, Error(request.request_id, "connection_replaced", message))
            return
        key = build_program_key(request.tenant, request.program_id)
        program = self._programs.live.get(key)
        if type(request) is Unsubscribe:  # It applies at once, and again behind its request.
            self._unsubscribe(peer, request, now)
            if key in self.loading:
                self._queue_unsubscribe(self.loading[key], peer, request)
        elif key in self.loading:
            self.loading[key].append((peer, request, list_call_keys(key, request)))
        elif program is not None and not self._needs_read(program, request):
            self._serve_request(peer, request, program, now)
        else:
            queued = (peer, request, list_call_keys(key, request))
            if not self._has_store or (self._programs.find(key) and not queued[2]):
                self._serve_requests(key, [queued], set(queued[2]), ReadResult(), now)
            elif (absent_keys := self._lookups.take_proof(key)) is not None:
                self.loading[key] = [queued]
                self._finish_load(key, set(absent_keys), ReadResult(), now)
            elif self._commits.reads.is_full(request.tenant):
                self._commits.add_reply(peer, build_read_error().build_reply(request.request_id))
            else:
                self._start_load(key, [queued])

    def look_up_successor(self, request: Submit) -> None:
        """Look up the keys that the gateway sends next, after a hint in reply to `request`."""
        program_id = build_successor_id(request.program_id, get_call_digest(request))
        key = build_program_key(request.tenant, program_id)
        call_keys = list(list_call_keys(key, request))
        self._lookups.add_read(
            None, [key], call_keys, lambda _now: self._lookups.add_proof(key, call_keys)
        )

    def handle_disconnect(self, peer: int, now: float, is_silent: bool = False) -> None:
        for requests in self.loading.values():
            requests[:] = [entry for entry in requests if entry[0] != peer]
        self._admission_queue.remove_peer(peer)
        self._held_retries.remove_peer(peer)
        self._indexed_keys = {ids: key for ids, key in self._indexed_keys.items() if ids[0] != peer}
        for program in self._waiters.remove_peer(peer, is_silent, now):
            self._programs.forget_if_unused(program)

    def _needs_read(self, program: Program, request: ProgramRequest) -> bool:
        """`program` is the live one that `request` names."""
        if type(request) is Submit and request.is_inferred and not request.is_first_send:
            return not self._call_index.is_exclusive(program, request)
        return type(request) in _DELETION_TYPES

    def _unsubscribe(self, peer: int, request: Unsubscribe, now: float) -> None:
        if (key := self._indexed_keys.pop((peer, request.request_id), "")) in self.loading:
            self.loading[key].append((peer, request, ()))
        self._admission_queue.remove_request(peer, request.request_id)
        self._held_retries.discard_request(peer, request.request_id)
        if (program := self._waiters.unsubscribe(peer, request.request_id, now)) is not None:
            self._programs.forget_if_unused(program)

    def _queue_unsubscribe(
        self, requests: list[QueuedRequest], peer: int, unsubscribe: Unsubscribe
    ) -> None:
        """A request that its retry has overtaken is the last of `requests`."""
        for last_peer, last, _ in requests[-1:]:
            is_own = (last_peer, last.request_id) == (peer, unsubscribe.request_id)
            if is_own and self._waiters.can_discard(last):
                requests.pop()
        requests.append((peer, unsubscribe, ()))

    def _can_claim_call(self, submit: Submit | None) -> bool:
        """Such a request admits nothing, so a shard can serve it after giving its slot away.

        One with a `session_hash` would write a forwarding record instead.
        """
        if submit is None or submit.is_lookup or submit.session_hash:
            return False
        program = self._abandoned.find_live_program(
            submit.tenant, submit.retry_key, submit.is_retry
        )
        return program is not None

    def _start_load(self, key: str, requests: list[QueuedRequest]) -> None:
        if not requests:  # Their peers have disconnected during the previous read.
            return
        self.loading[key] = requests
        lookups = islice((keys for _, _, keys in requests if keys), MAX_LOOKUPS_PER_READ)
        call_keys = [call_key for keys in lookups for call_key in keys]
        call_keys += self._aliases.list_unknown_keys(key, requests[0][1])
        on_result = partial(self._finish_load, key, set(call_keys))
        read = PendingRead(*split_program_key(key), ReadProgram(key, call_keys), on_result)
        read.on_loss = partial(self._fail_load, key)
        read.accepts_loss = not call_keys  # Otherwise the program's row can be intact.
        request, is_live = requests[0][1], key in self._programs.live
        if type(request) is Submit and (is_live or not _expects_stored_program(request)):
            on_absent = partial(self._finish_lookup, key, set(call_keys), is_live)
            self._lookups.add_read(read, [] if is_live else [key], call_keys, on_absent)
        else:
            self._commits.reads.add(read)

    def _finish_lookup(self, key: str, read_keys: set[bytes], was_live: bool, now: float) -> None:
        if was_live and key not in self._programs.live:  # Its row has not been looked up.
            self._start_load(key, self.loading.pop(key))
            return
        self._finish_load(key, read_keys, ReadResult(), now)
        if not (was_live or key in self._programs.live):  # After `base_unknown`, the call returns.
            self._lookups.add_proof(key, list(read_keys))

    def _finish_load(self, key: str, read_keys: set[bytes], result: ReadResult, now: float) -> None:
        requests = self.loading.pop(key)
        if not self._programs.find(key) and self._commits.has_uncommitted_change(key):
            self._start_load(key, requests)  # The program has left memory after the read.
            return
        if self._event != (event := (self._commits.completed_number, now)):
            self._event, self._served_count = event, 0
        max_count = max(MAX_REQUESTS_PER_EVENT - self._served_count, 1)
        self._served_count += min(len(requests), max_count)
        self._serve_requests(key, requests, read_keys, result, now, max_count)

    def _fail_load(self, key: str, now: float) -> None:
        for peer, request, call_keys in self.loading.pop(key):
            self._indexed_keys.pop((peer, request.request_id), None)
            if type(request) is Unsubscribe:
                self._unsubscribe(peer, request, now)
            elif not call_keys and (program := self._programs.live.get(key)):
                self._serve_request(peer, request, program, now)
            else:
                self._commits.add_reply(peer, build_loss_error(request.request_id))

    def _serve_requests(
        self,
        key: str,
        requests: list[QueuedRequest],
        read_keys: set[bytes],
        result: ReadResult,
        now: float,
        max_count: int = 1,
    ) -> None:
        """`result` has the current row of `key`, and the index entries for `read_keys`."""
        program, entries = self._programs.find(key), decode_entries(result, key)
        stored = next((row for row in result.programs if row.status in _LOADABLE_STATUSES), None)
        if result.error:
            stored = StoredProgram(key, *LOST_ROW)
        is_present = program is not None or stored is not None
        for position, (peer, request, call_keys) in enumerate(requests):
            is_over_limit = position >= max_count and type(request) is not Unsubscribe
            if is_over_limit or not read_keys.issuperset(call_keys):
                self._start_load(key, requests[position:])
                break
            if type(request) is Unsubscribe:
                self._unsubscribe(peer, request, now)
                continue
            self._indexed_keys.pop((peer, request.request_id), None)
            if indexed_key := self._call_index.find_program(call_keys, entries):
                request, call_keys = _build_lookup(request, indexed_key), ()
                if request.program_id != split_program_key(key)[1]:
                    self.handle_request(peer, request, now)
                    if any(item[1] is request for item in self.loading.get(indexed_key, [])[-1:]):
                        self._indexed_keys[peer, request.request_id] = indexed_key
                    continue
            submit = request if type(request) is Submit else None
            is_live = (program is not None and program.is_live) or self._can_claim_call(submit)
            if self._guard and (
                redirect := self._guard.find_redirect(
                    request.request_id,
                    key,
                    call_keys,
                    is_live=is_live,
                    is_present=is_present,
                    expects_calls=partial(self._programs.expects_calls, key, stored),
                    submit=submit,
                    is_deletion=type(request) in _DELETION_TYPES,
                )
            ):
                self._commits.add_reply(peer, redirect)
                continue
            if program is None and any(self._undo_move(row, now) for row in result.programs):
                self._start_load(key, requests[position:])
                break
            if program is None and stored is not None and is_program_lost(stored):
                if result.error:  # Only a row can expire.
                    self._commits.get_moved_rows().programs[key] = LOST_ROW
                program = self._serve_lost_program(peer, request, key, now)
                continue
            if submit is not None and not is_present:
                self._restore_alias(key, submit, entries)
            program = program or (
                self._programs.load(stored, now)
                if stored
                else create_program(key, request.tenant, request.program_id, now)
            )
            self._serve_request(peer, request, program, now)
        if program is not None and not program.is_live:
            if program.result_waiters:
                self._programs.by_key[key] = program
            self._programs.forget_if_unused(program)

    def _restore_alias(self, key: str, request: Submit, entries: dict[bytes, str]) -> None:
        """A live program has registered the replies that a call can continue."""
        alias_keys = tuple(self._aliases.list_unknown_keys(key, request))
        idle_key = self._call_index.find_program(alias_keys, entries)
        if idle_key and idle_key not in self._programs.live:
            self._aliases.restore_idle_program(request, idle_key)

    def _serve_lost_program(
        self, peer: int, request: ProgramRequest, key: str, now: float
    ) -> Program | None:
        """Return the program if `request` has deleted it."""
        program = build_lost_program(key, now)
        if type(request) is DeleteProgram:
            self._serve_request(peer, request, program, now)
        else:
            self._commits.add_reply(peer, build_loss_error(request.request_id))
        return program if program.is_deleted else None


def _expects_stored_program(request: Submit) -> bool:
    """With an alias, the base can be a call of another program."""
    return bool(request.parent or request.depends_on or (request.base_key and not request.alias))


def _build_lookup(request: ProgramRequest, program_key: str) -> Submit:
    """Return `request` as a resubmission to the program that has admitted its call."""
    assert type(request) is Submit
    program_id = split_program_key(program_key)[1]
    return replace(
        request,
        program_id=program_id,
        is_inferred=False,
        is_lookup=True,
        alias=b"",
        is_indexed=True,
    )
