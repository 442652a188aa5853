"""Links from a shard's owner to engine hosts: generations, frame numbers and failure detection."""

from collections.abc import Container, Mapping

import msgspec
from msgspec.structs import replace

from plas.protocol.engines import Dispatch, Finished, Grant, HostCommand
from plas.protocol.frames import CommandFrame, Hello, PoolClaim, ReportFrame
from plas.protocol.settings import (
    DISCONNECTED_HOST_TIMEOUT_S,
    HEARTBEAT_INTERVAL_S,
    HOST_TIMEOUT_S,
    STREAM_HOST_TIMEOUT_S,
)
from plas.scheduler.state.commits import CommitQueue, Transaction
from plas.scheduler.state.entities import Attempt, EngineHandle
from plas.scheduler.state.report_steps import split_reports
from plas.scheduler.state.streams import may_have_started_stream

# Generations and attempt IDs hold the epoch above this many bits, so they rise across takeovers.
EPOCH_SHIFT = 40
RESPONSIVE_HEARTBEAT_AGE_S = 1.0
MAX_FRAME_PROMPT_BYTES = 16 << 20
MAX_FRAME_STARTS = 32
"""A host handles each frame in one event, and each `Dispatch` or `Grant` can start a request."""
MAX_LOST_ATTEMPTS_PER_TICK = 768


class HostLink(msgspec.Struct, eq=False):
    """One process of an engine host. A restarted host gets another link."""

    host: str
    incarnation: int
    peer: int | None = None
    generation: int = 0
    sent_count: int = 0
    received_count: int = 0
    """Above 0 once the snapshot of this generation has arrived."""
    has_remainder: bool = False
    """Whether a part of the last received frame is still to be handled."""
    is_reconciled: bool = False
    """Whether the commands that answer the snapshot have been sent. The lease waits for them."""
    last_sent_at: float | None = None
    heartbeat_age_s: float = 0.0
    silence_s: float = 0.0
    """Unlike `heartbeat_age_s`, it includes store outages and the time before a takeover."""
    timeout_s: float = HOST_TIMEOUT_S
    is_closed: bool = False
    """Whether the host has closed its connection before `timeout_s`, as it does when it exits."""
    engines: dict[int, EngineHandle] = {}
    attempts: dict[int, Attempt] = {}
    former_peer: int | None = None


class HostLinks:
    def __init__(self, shard: int, epoch: int, commits: CommitQueue, random_value: int = 0) -> None:
        """`random_value` separates the IDs of the shards that share an engine."""
        self.by_incarnation: dict[int, HostLink] = {}
        self.renews_leases = True
        """The driver clears this while the shard can have a successor, which retries the calls."""
        self.hears_store = True
        """The driver clears this while the store is silent, and so this owner can be cut off."""
        self.delayed_peers: Container[int | None] = ()
        """The driver sets those whose frames are arriving or in its inbox. They are not silent."""
        self.claims: dict[str, PoolClaim] = {}
        """The `CommandFrame.pools` of the next heartbeats."""
        self.recovery_version = 0
        """That of the store at the shard's acquisition."""
        self._by_generation: dict[int, HostLink] = {}
        self.shard = shard
        self._last_generation = epoch << EPOCH_SHIFT
        self._last_attempt_id = (epoch << EPOCH_SHIFT) + random_value % (1 << EPOCH_SHIFT - 1)
        self._commits = commits

    def get_or_create(self, host: str, incarnation: int) -> HostLink:
        if incarnation not in self.by_incarnation:
            self.by_incarnation[incarnation] = HostLink(host, incarnation)
        return self.by_incarnation[incarnation]

    def allocate_attempt_id(self) -> int:
        self._last_attempt_id += 1
        return self._last_attempt_id

    def reserve_attempt_ids(self, attempt_ids: set[int]) -> None:
        """Reuse none of them. After a rollback, they can be another owner's with the same epoch."""
        self._last_attempt_id = max({self._last_attempt_id, *attempt_ids})

    def handle_hello(self, peer: int, hello: Hello) -> None:
        if hello.generation >> EPOCH_SHIFT > self._last_generation >> EPOCH_SHIFT:
            return  # The host obeys a later owner.
        # After an undetected rollback of the store, an earlier owner can have had this epoch.
        self._last_generation = max(self._last_generation, hello.generation)
        link = self.get_or_create(hello.host, hello.incarnation)
        self.confirm_exits(
            {key for key, old in self.by_incarnation.items() if old.host == link.host}
        )
        if link.peer == peer and hello.generation < link.generation:
            if link.received_count == 0:
                self._send_attachment(link)
            return
        link.peer = peer
        link.heartbeat_age_s = link.silence_s = 0.0
        link.timeout_s, link.is_closed = HOST_TIMEOUT_S, False
        self._start_generation(link)

    def accept_frame(self, frame: ReportFrame) -> HostLink | None:
        """Return the frame's link if the frame is the next one of the current generation."""
        link = self._by_generation.get(frame.generation)
        if link is None or link.peer is None or frame.number < _get_next_number(link):
            return None
        link.heartbeat_age_s = link.silence_s = 0.0
        if frame.number > _get_next_number(link):
            self._start_generation(link)
            return None
        if frame.number == 0:
            self._commits.transaction.commands.setdefault(link.generation, [])
        link.received_count, link.has_remainder = frame.number + 1, False
        link.last_sent_at = frame.sent_at
        return link

    def split_frame(self, frame: ReportFrame) -> tuple[ReportFrame, ReportFrame | None]:
        """Return the part for this event. After it, pass any remainder to `expect_remainder`."""
        link = self._by_generation.get(frame.generation)
        if link is None or link.peer is None or frame.number != _get_next_number(link):
            return frame, None
        reports, later_reports = split_reports(frame.reports, link.attempts)
        if not later_reports:
            return frame, None
        return replace(frame, reports=reports), replace(frame, reports=later_reports)

    def expect_remainder(self, remainder: ReportFrame) -> None:
        """It must be the link's next frame. Otherwise it counts as lost."""
        if (link := self._by_generation.get(remainder.generation)) is not None:
            link.has_remainder = True

    def is_first_call(self, frame: ReportFrame, report: Finished) -> bool:
        """Return whether `report`, which is in `frame`, concerns the first call of a program."""
        link = self._by_generation.get(frame.generation)
        attempt = link.attempts.get(report.attempt_id) if link else None
        return attempt is not None and attempt.call is not None and attempt.call.record.index == 1

    def handle_disconnect(self, peer: int) -> None:
        for link in self.by_incarnation.values():
            if link.peer == peer:
                link.peer, link.former_peer = None, peer

    def confirm_close(self, peer: int) -> None:
        """The host has closed the connection too, so it has exited or shortened its lease."""
        for link in self.by_incarnation.values():
            if link.peer is None and link.former_peer == peer:
                link.is_closed |= link.heartbeat_age_s <= link.timeout_s
                link.timeout_s = min(
                    link.timeout_s, link.heartbeat_age_s + DISCONNECTED_HOST_TIMEOUT_S
                )

    def extend_timeouts(self, duration_s: float) -> None:
        """After a takeover, the former owner can renew the hosts' leases for `duration_s` more."""
        for link in self.by_incarnation.values():
            link.timeout_s += duration_s

    def confirm_exits(self, incarnations: Container[int]) -> None:
        """No stream waits for those of these hosts that this owner has never heard."""
        for link in self.by_incarnation.values():
            link.is_closed |= not link.generation and link.incarnation in incarnations

    def apply_silences(self, silences_s: Mapping[int, float]) -> None:
        """Use the scheduler's `silences_s` for the hosts that this owner has never heard."""
        for link in self.by_incarnation.values():
            if not link.generation:
                link.silence_s = max(link.silence_s, silences_s.get(link.incarnation, 0.0))

    def mark_slow_links(self, slow_peers: Container[int | None]) -> None:
        for link in self.by_incarnation.values():
            for engine in link.engines.values():
                engine.has_slow_link = link.peer in slow_peers

    def add_command(self, link: HostLink, command: HostCommand) -> None:
        """Send `command` after the next commit. A link without a snapshot needs no commands."""
        if link.received_count:
            self._commits.transaction.commands.setdefault(link.generation, []).append(command)

    def send_commands(self, committed: Transaction) -> None:
        for generation, link_commands in committed.commands.items():
            link = self._by_generation.get(generation)
            if link is not None:
                *first_batches, last_batch = _split_commands(link_commands)
                for batch in first_batches:
                    self._send_frame(link, batch, committed.number)
                link.is_reconciled = True
                self._send_frame(link, last_batch, committed.number)

    def tick(self, elapsed_wall_s: float) -> list[HostLink]:
        """Send heartbeats, and return the links whose hosts are lost.

        Such a link is returned at each tick. It is removed once no attempt `awaits_host`, and the
        caller can end all others, of which it ends at most `MAX_LOST_ATTEMPTS_PER_TICK`.
        """
        links = list(self.by_incarnation.values())
        for link in links:
            if link.received_count:
                self._send_frame(link, [], claims=self.claims)
        hears_any_host = any(map(is_responsive, links))
        lost_links = []
        # A late tick means that this process stalled, which says nothing about the host.
        elapsed_wall_s = min(elapsed_wall_s, 2 * HEARTBEAT_INTERVAL_S)
        for link in links:
            if link.peer in self.delayed_peers and link.heartbeat_age_s <= link.timeout_s:
                continue
            link.silence_s += elapsed_wall_s
            # Otherwise this owner can be the one that is cut off, alone or with its zone's hosts.
            is_connected = self.hears_store and (hears_any_host or _needs_settlement(link))
            if not (is_connected or (link.is_closed and hears_any_host)):
                continue
            link.heartbeat_age_s += elapsed_wall_s
            if link.heartbeat_age_s > link.timeout_s:
                lost_links.append(link)
        lost_counts = [len(list_lost_attempts(link)) for link in lost_links]
        can_end_all = sum(lost_counts) <= MAX_LOST_ATTEMPTS_PER_TICK
        for link, lost_count in zip(lost_links, lost_counts, strict=True):
            if can_end_all and lost_count == len(link.attempts):
                del self.by_incarnation[link.incarnation]
                self._by_generation.pop(link.generation, None)
            elif link.received_count:  # The host must return with a snapshot.
                self._start_generation(link)
        return lost_links

    def _start_generation(self, link: HostLink) -> None:
        self._by_generation.pop(link.generation, None)
        self._last_generation += 1
        link.generation = self._last_generation
        link.received_count, link.has_remainder, link.is_reconciled = 0, False, False
        self._by_generation[link.generation] = link
        self._send_attachment(link)

    def _send_attachment(self, link: HostLink) -> None:
        link.sent_count = 0
        self._send_frame(link, [])

    def _send_frame(
        self,
        link: HostLink,
        commands: list[HostCommand],
        commit_number: int = 0,
        claims: dict[str, PoolClaim] | None = None,
    ) -> None:
        if link.peer is not None:
            echo = link.last_sent_at if link.is_reconciled and self.renews_leases else None
            frame = CommandFrame(
                self.shard,
                link.incarnation,
                link.generation,
                link.sent_count,
                echo,
                commands,
                claims,
            )
            link.sent_count += 1
            self._commits.add_frame(link.peer, frame, commit_number)


def _get_next_number(link: HostLink) -> int:
    return link.received_count - link.has_remainder


def _split_commands(commands: list[HostCommand]) -> list[list[HostCommand]]:
    """Return at least one batch. Only a batch of one prompt exceeds `MAX_FRAME_PROMPT_BYTES`."""
    batches: list[list[HostCommand]] = [[]]
    batch_bytes = start_count = 0
    for command in commands:
        if type(command) is Dispatch or type(command) is Grant:
            size_bytes = 0
            if type(command) is Dispatch:
                size_bytes = len(command.prompt) + len(command.prompt_parts)
            is_full = batch_bytes and batch_bytes + size_bytes > MAX_FRAME_PROMPT_BYTES
            if is_full or start_count == MAX_FRAME_STARTS:
                batches.append([])
                batch_bytes = start_count = 0
            batch_bytes += size_bytes
            start_count += 1
        batches[-1].append(command)
    return batches


def _needs_settlement(link: HostLink) -> bool:
    """Return whether the attempts of `link` block an export, or only keep their programs live."""
    attempts = link.attempts.values()
    are_cancelled = bool(attempts) and all(attempt.call is None for attempt in attempts)
    return are_cancelled or any(attempt.blocks_export for attempt in attempts)


def awaits_host(link: HostLink, attempt: Attempt) -> bool:
    """Return whether `attempt` stays open although its host is lost, because that can return."""
    can_return = not link.is_closed and link.silence_s <= STREAM_HOST_TIMEOUT_S
    return can_return and may_have_started_stream(attempt)


def list_lost_attempts(link: HostLink) -> list[Attempt]:
    """The host of `link` must be lost."""
    return [attempt for attempt in link.attempts.values() if not awaits_host(link, attempt)]


def is_responsive(link: HostLink) -> bool:
    return link.peer is not None and link.heartbeat_age_s < RESPONSIVE_HEARTBEAT_AGE_S
