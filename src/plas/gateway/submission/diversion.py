"""Diverts a new conversation from a shard that is out, and finds diverted programs again.

This applies to a call without a client's ID whose request names only its root. A *probe* is a
`Submit` that can join a call or continue a program, and starts none. See journal/cell-outage.md.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from plas.gateway.compatible.sender import CompletionSender
from plas.gateway.fallback_roots import (
    FALLBACK_ROOT_COUNT,
    FURTHER_ROOTS_VERSION,
    OUTAGE_TIMEOUT_S,
    Location,
    list_locations,
    wait_while,
)
from plas.gateway.http.socket_exchange import PROXY_REQUEST_TIME_HEADER
from plas.gateway.identifiers import bind_call_id, parse_retry_count
from plas.gateway.prompts import CallInput
from plas.gateway.steps import Steps
from plas.protocol.call_keys import build_successor_id, get_root
from plas.protocol.calls import Submit

Probe = Callable[[Submit, bool], Steps[str]]
"""Delivers the call, or returns the last program ID that it has missed. With True, an unknown
`base_key` is a miss."""

RECONNECT_TIMEOUT_S = 3.0
"""How long a request that its own shard does not know waits for a lost fallback shard."""
REPEAT_WINDOW_S = 60.0
"""For this long after a shard's return, an unmarked request can repeat a diverted call."""
MAX_FIRST_SEND_AGE_S = 2.0
"""A request that a proxy has had for longer can be a resend. HAProxy states whole seconds."""
RETRY_COUNT_VERSION = 6
"""The first fleet version whose shards all check `Submit.retry_count`."""


def _has_arrived_in_outage(home: Location, arrived_at: float | None) -> bool:
    """Return whether `home` is out, and cannot have admitted an earlier attempt of the request."""
    lost_at = home.get_loss_time()
    if lost_at is None or arrived_at is None:
        return False
    return arrived_at > lost_at and home.is_lost_for(OUTAGE_TIMEOUT_S)


def _was_heard_after_return(fallback: Location, home: Location) -> bool:
    """Return whether the lost `fallback` has announced all that it took from `home`."""
    return (fallback.get_loss_time() or 0.0) > home.get_return_time() + 2 * OUTAGE_TIMEOUT_S


def _can_continue_program(call: CallInput, submit: Submit) -> bool:
    """Return false unless `call` has a history whose last reply has left its program active.

    A reply without tool calls ends a program whose requests have `ends_program`.
    """
    if (output := call.last_output) is None:
        return False
    return bool(output.tool_calls) or call.ends_with_output or not submit.ends_program


class Diversion:
    def __init__(
        self,
        sender: CompletionSender,
        call: CallInput,
        submit: Submit,
        probe: Probe,
        add_whole_prompt: Callable[[Submit], Steps[Submit]],
    ) -> None:
        self._sender = sender
        self._submit = submit
        self._has_history = call.last_output is not None
        self._probe = probe
        self._add_whole_prompt = add_whole_prompt
        is_subagent = sender.session is not None and sender.session.is_subagent
        self._starts_program = not (_can_continue_program(call, submit) or is_subagent)
        self._is_new = self._starts_program and not submit.is_retry

    def select_submit(self) -> Steps[Submit]:
        """Deliver the call if a probe finds its program. Otherwise return what starts one."""
        sender, submit = self._sender, self._submit
        owners = sender.gateway.owners
        home, *fallbacks = list_locations(owners, sender.tenant, get_root(submit.program_id))
        yield from self._wait_while(partial(self._must_wait, home, fallbacks))
        available = [item for item in fallbacks if item.is_available()]
        is_settled = self._is_new or len(available) == len(fallbacks)
        # A paused gateway can read a follow-up before the announcement of its diverted program.
        is_settled &= not owners.cells.use_link(home.list_cells()[0]).directory.has_paused()
        if is_settled and home.is_available() and not owners.cells.list_cells_with_diversions():
            return submit
        arrived_at = self._find_arrival_time()
        if not home.is_available():
            yield from self._probe_before_home(available)
        elif self._can_repeat_diverted_call(home, arrived_at):
            yield from self._probe_fallbacks(available, alias=b"")
        target = self._select_target(home, fallbacks)
        # The gateway of an earlier attempt can have reached the shard that is out for this one.
        is_recent = (arrived_at or 0) > sender.exchange.started_at - MAX_FIRST_SEND_AGE_S
        can_divert = self._starts_program and is_recent and _has_arrived_in_outage(home, arrived_at)
        if target and can_divert:
            if submit.base_key:  # The base of a new turn is in another program.
                self._submit = yield from self._add_whole_prompt(self._restore())
            if not submit.is_retry:
                return self._divert(target)
            yield from self._divert_rejected_retry(target)
        can_be_elsewhere = self._starts_program and len(available) < len(fallbacks)
        if submit.is_retry and submit.is_session_alias and can_be_elsewhere:
            # An active program of the session would admit the call before the search has ended.
            yield from self._probe_calls(self._restore())
            available = yield from self._wait_for_fallbacks(home, fallbacks)
            yield from self._probe_fallbacks(available, alias=b"")
            fallbacks = available
        if submit.alias or submit.is_retry:
            missed_id = yield from self._probe(self._restore(), False)
            # Once a session's first program has ended, only a retry is worth the wait.
            if submit.is_retry or (missed_id == submit.program_id and not self._is_new):
                available = yield from self._wait_for_fallbacks(home, fallbacks)
            yield from self._probe_fallbacks(available, submit.alias)
        return self._restore()

    def _divert_rejected_retry(self, target: Location) -> Steps[None]:
        """Deliver the call if `target` has rejected the previous attempt, or else return."""
        retry_count = parse_retry_count(self._sender.headers)
        fleet_version = self._sender.gateway.owners.slot_map.get_fleet_version()
        if retry_count and fleet_version >= RETRY_COUNT_VERSION:
            yield from self._probe(replace(self._divert(target), retry_count=retry_count), False)

    def _select_target(self, home: Location, fallbacks: list[Location]) -> Location | None:
        if self._sender.gateway.owners.slot_map.get_fleet_version() < FURTHER_ROOTS_VERSION:
            fallbacks = fallbacks[:FALLBACK_ROOT_COUNT]
        lost_cells = set(home.list_lost_cells())
        available = filter(Location.is_available, fallbacks)
        return next((item for item in available if lost_cells.isdisjoint(item.list_cells())), None)

    def _can_repeat_diverted_call(self, home: Location, arrived_at: float | None) -> bool:
        """A proxy's first gateway can have diverted the call, although this one reaches `home`."""
        if self._submit.is_retry or (self._is_new and not self._submit.is_first_send):
            return True
        return (arrived_at or 0) < home.get_return_time() + REPEAT_WINDOW_S

    def _wait_while(self, condition: Callable[[], bool]) -> Steps[None]:
        if condition():
            yield partial(self._sender.start_task, partial(wait_while, condition))

    def _wait_for_fallbacks(
        self, home: Location, fallbacks: list[Location]
    ) -> Steps[list[Location]]:
        """Return those to probe. This gateway can have missed an announcement of a lost one."""
        deadline = time.monotonic() + RECONNECT_TIMEOUT_S

        def can_return(item: Location) -> bool:
            return item.is_failing_over() or (
                not item.is_available() and time.monotonic() < deadline
            )

        yield from self._wait_while(lambda: any(map(can_return, fallbacks)))
        cells = self._sender.gateway.owners.cells.list_cells_with_diversions()
        is_retry = self._submit.is_retry  # Its call would run twice.
        return [
            item
            for item in fallbacks
            if item.is_available()
            or any(cell in cells for cell in item.list_lost_cells())
            or (is_retry and not _was_heard_after_return(item, home))
        ]

    def _must_wait(self, home: Location, fallbacks: list[Location]) -> bool:
        """A request that has been sent to its shard can no longer be diverted."""
        is_connecting = any(item.is_connecting() for item in (home, *fallbacks))
        return is_connecting or (self._is_new and home.is_failing_over())

    def _find_arrival_time(self) -> float | None:
        """Return the monotonic time of the request's first arrival, unless a proxy hides it."""
        with suppress(KeyError, ValueError):
            age_s = time.time() - float(self._sender.headers[PROXY_REQUEST_TIME_HEADER])
            return time.monotonic() - age_s
        return time.monotonic() if self._submit.is_first_send else None

    def _probe_before_home(self, fallbacks: list[Location]) -> Steps[None]:
        """A session can also have a program in its own shard, so its alias alone proves nothing."""
        submit = self._submit
        if not submit.is_session_alias:
            yield from self._probe_fallbacks(fallbacks, submit.alias)
        elif submit.base_key or not (self._has_history or submit.is_retry):
            yield from self._probe_fallbacks(fallbacks, submit.alias, requires_base=True)
        else:
            yield from self._probe_fallbacks(fallbacks, alias=b"")

    def _probe_fallbacks(
        self, fallbacks: list[Location], alias: bytes, requires_base: bool = False
    ) -> Steps[None]:
        for location in fallbacks:
            if alias:
                yield from self._probe(replace(self._divert(location), alias=alias), requires_base)
            else:
                yield from self._probe_calls(self._divert(location))

    def _probe_calls(self, submit: Submit) -> Steps[None]:
        """Join a call under the root of `submit`, but continue no program."""
        # A resize looks for an alias only once for each absent program ID.
        digest = self._sender.compute_call_digest()
        program_id = build_successor_id(get_root(submit.program_id), digest[::-1])
        yield from self._probe(replace(submit, program_id=program_id, alias=b""), False)

    def _divert(self, location: Location) -> Submit:
        """The call's ID has the root, so that a resubmission with that ID finds it."""
        sender = self._sender
        sender.call_id = bind_call_id(self._submit.call_id, location.root)
        program_id = build_successor_id(location.root, sender.compute_call_digest())
        submit = replace(self._submit, program_id=program_id, call_id=sender.call_id)
        sender.mark_inferred(submit)
        submit.is_diverted, submit.root_version = True, 0
        return submit

    def _restore(self) -> Submit:
        self._sender.call_id = self._submit.call_id
        return replace(self._submit)
