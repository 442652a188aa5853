"""New batch programs that wait for admission. See journal/admission-queue.md.

The gateway keeps each request's body and deadline. A shard holds only its ID, reserves capacity for
the program when its turn comes, and has the gateway resend the request. Nothing here is stored.
"""

import heapq
from collections import Counter, OrderedDict
from collections.abc import Iterator

import msgspec

from plas.policy.heap import KeyedHeap
from plas.protocol.calls import AdmissionPending, Submit
from plas.protocol.moves import Redirect
from plas.protocol.sampling import Sampling
from plas.scheduler.pools.admission import PoolAdmission
from plas.scheduler.pools.pool import ModelPool
from plas.scheduler.pools.registry import ModelPools
from plas.scheduler.state.commits import CommitQueue
from plas.scheduler.state.entities import OpenCall, Program, create_program

POLL_INTERVAL_S = 0.05
"""Model seconds between two checks of a tenant's first waiting program."""
RESERVATION_TIMEOUT_S = 2.0
"""Wall seconds for which a reservation waits for the resend."""
MAX_RESERVATION_COUNT = 32
"""Limits the programs that a policy has accepted, and whose calls it has not yet seen."""
RETRY_TIMEOUT_S = 120.0
"""Wall seconds after the end of a wait in which a retry continues it."""
MAX_ENDED_WAIT_COUNT = 50_000

QueueKey = tuple[ModelPool, str]
"""The pool of a program's first call, and its tenant."""
RequestKey = tuple[int, int]
"""A peer and the ID of its request."""
RetryKey = tuple[str, bytes | str]


def _build_retry_key(program: Program, request: Submit) -> RetryKey:
    """Each retry of a stock client has the same body, but can name a new program."""
    return program.tenant, request.retry_key or program.key


def _strip_call(call: OpenCall, program: Program) -> OpenCall:
    """Return a call of `program` that needs the same engines as `call`, and has no content."""
    sampling = Sampling(
        call.record.sampling.max_tokens,
        has_default_max_tokens=call.record.sampling.has_default_max_tokens,
        context_tokens=call.record.sampling.context_tokens,
        is_text_completion=call.record.sampling.is_text_completion,
        offers_tools=call.record.sampling.offers_tools,
    )
    record = msgspec.structs.replace(call.record, segments=b"", sampling=sampling)
    return OpenCall(
        program, call.member, record, b"", call.prompt_tokens, is_streaming=call.is_streaming
    )


class WaitingProgram(msgspec.Struct, gc=False, eq=False):
    program: Program
    first_call: OpenCall
    queue_key: QueueKey
    retry_key: RetryKey
    started_at: float
    """The start of the first wait, if this is a retry."""
    requests: set[RequestKey] = set()
    reserved_at: float = 0.0


class _TenantQueue(msgspec.Struct, gc=False):
    virtual_time: float
    """Each reservation advances it by the inverse of the tenant's weight."""
    programs: KeyedHeap[WaitingProgram] = msgspec.field(default_factory=KeyedHeap)


class _EndedWaits:
    """The start times of the waits that ended without an admission."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._waits: OrderedDict[RetryKey, tuple[float, list[float]]] = OrderedDict()
        """The latest end, and a heap of the starts, because requests can have equal bodies."""

    def add_wait(self, key: RetryKey, started_at: float, now: float) -> None:
        _, start_times = self._waits.pop(key, (now, []))
        heapq.heappush(start_times, started_at)
        self._waits[key] = now, start_times
        if len(self._waits) > MAX_ENDED_WAIT_COUNT:
            self._waits.popitem(last=False)

    def take_start_time(self, key: RetryKey, now: float) -> float:
        """Remove the earliest wait of `key` and return its start, or `now` if there is none."""
        _, start_times = self._waits.get(key, (now, []))
        return heapq.heappop(start_times) if start_times else now

    def expire_waits(self, now: float) -> None:
        while self._waits and next(iter(self._waits.values()))[0] < now - self._timeout_s:
            self._waits.popitem(last=False)


class AdmissionQueue:
    """A tenant's programs leave in order of first arrival, and tenants take turns by weight."""

    def __init__(
        self, pools: ModelPools, admission: PoolAdmission, commits: CommitQueue, time_scale: float
    ) -> None:
        self._pools = pools
        self._admission = admission
        self._commits = commits
        self._reservation_timeout_s = RESERVATION_TIMEOUT_S * time_scale
        self._queues: dict[QueueKey, _TenantQueue] = {}
        self._by_key: dict[str, WaitingProgram] = {}
        self._by_request: dict[RequestKey, WaitingProgram] = {}
        self._reservations: dict[str, WaitingProgram] = {}
        """By the program's key, oldest first."""
        self._ended_waits = _EndedWaits(RETRY_TIMEOUT_S * time_scale)
        self._virtual_time = 0.0
        self._polled_at = self._next_poll_at = 0.0

    def has_tenant(self, pool: ModelPool, tenant: str) -> bool:
        return (pool, tenant) in self._queues

    def count_programs(self) -> Iterator[tuple[ModelPool, str, int]]:
        """Yield the number of waiting programs of each pool and tenant."""
        return ((*key, len(queue.programs)) for key, queue in self._queues.items())

    def list_programs(self) -> list[WaitingProgram]:
        return list(self._by_key.values())

    def describe_wait(self, program: Program, now: float) -> str:
        """Return a clause for the error that a program has no admitted call, or an empty string."""
        if (waiting := self._by_key.get(program.key)) is None:
            return ""
        wait_s = now - waiting.started_at
        return f"; it is a batch program that has waited {wait_s:.0f} s for admission"

    def add_request(
        self, call: OpenCall, pool: ModelPool, peer: int, request: Submit, now: float
    ) -> None:
        program = call.program
        request_id, retry_key = request.request_id, _build_retry_key(program, request)
        self.remove_request(peer, request_id)  # The network can repeat a request.
        if (waiting := self._by_key.get(program.key)) is None:
            queue_key = (pool, program.tenant)
            # Another request can still give the caller's object the other class.
            program = create_program(program.key, program.tenant, program.program_id, now)
            program.record.is_batch = True
            started_at = self._ended_waits.take_start_time(retry_key, now)
            waiting = WaitingProgram(
                program, _strip_call(call, program), queue_key, retry_key, started_at
            )
            self._by_key[program.key] = waiting
            queue = self._queues.setdefault(queue_key, _TenantQueue(self._virtual_time))
            queue.programs.push(waiting, started_at)
        waiting.requests.add((peer, request_id))
        self._by_request[peer, request_id] = waiting
        self._commits.add_reply(peer, AdmissionPending(request_id))

    def remove_request(self, peer: int, request_id: int) -> None:
        if (waiting := self._by_request.pop((peer, request_id), None)) is not None:
            waiting.requests.remove((peer, request_id))
            if not waiting.requests:
                self._dequeue(waiting)
                self._ended_waits.add_wait(waiting.retry_key, waiting.started_at, self._polled_at)

    def remove_peer(self, peer: int) -> None:
        for request in [request for request in self._by_request if request[0] == peer]:
            self.remove_request(*request)

    def claim_reservation(self, program: Program, pool: ModelPool, now: float) -> float | None:
        """Return for how long the new `program` has waited, if `pool` has accepted it."""
        reserved = self._reservations.pop(program.key, None)
        if reserved is None or reserved.queue_key[0] is not pool or not program.record.is_batch:
            return None
        if pool.tenant_limits.check_new_program(program.tenant, now):
            return None
        program.record.admissions = reserved.program.record.admissions
        return now - reserved.started_at

    def release_program(self, program: Program) -> None:
        """Have the waiting requests of `program` resent, because another one has admitted it."""
        if (waiting := self._by_key.get(program.key)) is not None:
            self._dequeue(waiting)

    def take_earlier_wait_s(self, program: Program, request: Submit, now: float) -> float:
        """Return the time since the first wait of `program`, which needed no reservation."""
        return now - self._ended_waits.take_start_time(_build_retry_key(program, request), now)

    def poll(self, now: float) -> None:
        """Make a reservation for each next program that its pool accepts."""
        self._polled_at = now
        self._ended_waits.expire_waits(now)
        if not (self._queues or self._reservations) or now < self._next_poll_at:
            return
        self._next_poll_at = now + POLL_INTERVAL_S
        expired_at = now - self._reservation_timeout_s
        self._reservations = reservations = {
            key: item for key, item in self._reservations.items() if item.reserved_at > expired_at
        }
        reserved_counts = Counter(item.queue_key for item in reservations.values())
        turns = [
            (queue.virtual_time, index, queue) for index, queue in enumerate(self._queues.values())
        ]
        heapq.heapify(turns)
        while turns and len(reservations) < MAX_RESERVATION_COUNT:
            _, index, queue = heapq.heappop(turns)
            waiting = queue.programs.peek()
            assert waiting is not None
            pool, tenant = waiting.queue_key
            if pool.cancel_reason is None:  # Otherwise the resend gets the model's error.
                if not self._try_reservation(waiting, reserved_counts[pool, tenant], now):
                    continue
                reserved_counts[pool, tenant] += 1
                self._virtual_time = max(self._virtual_time, queue.virtual_time)
                weight = self._pools.get_tenant_settings(tenant).weight
                queue.virtual_time = self._virtual_time + 1 / weight
            self._dequeue(waiting)
            if queue.programs:
                heapq.heappush(turns, (queue.virtual_time, index, queue))

    def _try_reservation(self, waiting: WaitingProgram, reserved_count: int, now: float) -> bool:
        """`reserved_count` is that of the program's tenant and pool."""
        program, pool = waiting.program, waiting.queue_key[0]
        if (
            not pool.expects_service(now)
            or pool.tenant_limits.check_new_program(program.tenant, now, reserved_count)
            or self._admission.admit_program(program, pool, False, now, waiting.first_call)
        ):
            return False
        waiting.reserved_at = now
        self._reservations[program.key] = waiting
        return True

    def _dequeue(self, waiting: WaitingProgram) -> None:
        """Remove the program from its queue, and have its remaining requests resent."""
        programs = self._queues[waiting.queue_key].programs
        programs.discard(waiting)
        del self._by_key[waiting.program.key]
        if not programs:
            del self._queues[waiting.queue_key]
        for peer, request_id in sorted(waiting.requests):
            del self._by_request[peer, request_id]
            self._commits.add_reply(peer, Redirect(request_id, map_version=-1))
