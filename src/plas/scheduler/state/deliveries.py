"""The results of calls without an ID, from their commit until they have reached their gateway.

A result that has left the scheduler can have reached its client, so no retry may claim it unless
the gateway reports otherwise. A result therefore leaves only once its gateway has answered a probe.
A large result can wait on its way, so its delivery is kept for such a report.
"""

from collections import OrderedDict, deque

import msgspec

from plas.protocol.calls import CallState, Error
from plas.protocol.message_sizes import MIN_BULK_BYTES, measure_result
from plas.scheduler.state.commits import Messages
from plas.scheduler.state.probes import PeerProbes
from plas.scheduler.state.request_index import RequestIndex, RequestKey, RetryKey

CallKey = tuple[str, str, str]
"""A tenant, a program ID and a call ID."""

SENT_RESULT_TICKS = 2
"""The time in which an `Unsubscribe` can cross a result."""
LARGE_RESULT_TICKS = 240
MIN_LARGE_TOKEN_BYTES = 4096
"""Of compressed token data, which a gateway renders to many times its size."""


class Delivery(msgspec.Struct, eq=False, gc=False):
    peer: int
    request_id: int
    call_key: CallKey
    retry_key: RetryKey
    needs_probe: bool
    """False for the reply to a new request, which has proved as much as a probe."""
    is_sent: bool = False
    is_large: bool = False
    has_arrived: bool = False
    """No `Unsubscribe` can cross the result any more, so retries do not wait for its gateway."""


class Deliveries:
    def __init__(self, probes: PeerProbes) -> None:
        self.by_request: dict[RequestKey, Delivery] = {}
        self.requests = RequestIndex()
        self._probes = probes
        self._withheld: dict[int, OrderedDict[Delivery, tuple[int, CallState]]] = {}
        """By peer, each committed result with the number of the probe for which it waits."""
        self._released: Messages = []
        self._sent: deque[tuple[int, Delivery]] = deque()
        """Each with the tick at which it expires."""
        self._large: deque[tuple[int, Delivery]] = deque()
        """Those that have left `_sent`."""
        self._returned: dict[int, dict[Delivery, None]] = {}
        """By peer, the results that it has dropped, and for which its requests still wait."""
        self._tick_count = 0

    def add_delivery(self, delivery: Delivery) -> None:
        self.by_request[delivery.peer, delivery.request_id] = delivery
        self.requests.add_request(delivery.peer, delivery.request_id, delivery.retry_key)

    def return_result(self, peer: int, request_id: int) -> None:
        """Count a sent result as unsent. A resend, which can precede this, has another ID."""
        if (delivery := self.by_request.get((peer, request_id))) and delivery.is_sent:
            delivery.is_sent = delivery.has_arrived = False
            self.add_delivery(delivery)
            self._returned.setdefault(peer, {})[delivery] = None

    def is_returned(self, delivery: Delivery) -> bool:
        return delivery in self._returned.get(delivery.peer, ())

    def remove_delivery(self, delivery: Delivery, sends_result: bool) -> None:
        """`sends_result` applies to a result that is being withheld."""
        peer = delivery.peer
        if self.by_request.get((peer, delivery.request_id)) is delivery:
            del self.by_request[peer, delivery.request_id]
            self.requests.discard_request(peer, delivery.request_id)
        if delivery in (returned := self._returned.get(peer, {})):
            del returned[delivery]
            if not returned:
                del self._returned[peer]
        if (item := self._withheld.get(peer, OrderedDict()).pop(delivery, None)) and sends_result:
            self._released.append((peer, item[1]))

    def select_messages(self, messages: Messages) -> tuple[Messages, list[Delivery]]:
        """Return the messages that can leave now, and the deliveries that an overload has ended."""
        if not (self.by_request or self._released):
            return messages, []
        selected, self._released, failed = self._released, [], []
        for peer, withheld in list(self._withheld.items()):
            while withheld and self._probes.is_answered(peer, next(iter(withheld.values()))[0]):
                answered, (_, result) = withheld.popitem(last=False)
                selected.append((peer, result))
                self._mark_sent(answered)
            if not withheld:
                del self._withheld[peer]
        for item in messages:
            peer, reply = item
            if (type(reply) is CallState or type(reply) is Error) and (
                delivery := self.by_request.get((peer, reply.request_id))
            ):
                delivery.is_large |= type(reply) is CallState and _is_large(reply)
                if type(reply) is CallState and delivery.needs_probe and self._probes.is_enabled:
                    number = self._probes.request_probe(peer)
                    self._withheld.setdefault(peer, OrderedDict())[delivery] = number, reply
                    continue
                if type(reply) is Error and reply.code == "scheduler_overloaded":
                    failed.append(delivery)
                self._mark_sent(delivery)
            selected.append(item)
        return selected, failed

    def list_overdue(self) -> list[Delivery]:
        """Return the withheld and returned deliveries of the peers that answer no probe."""
        overdue: list[Delivery] = []
        for by_peer in (self._withheld, self._returned):
            for peer in filter(self._probes.is_overdue, by_peer):
                overdue += by_peer[peer]
        return overdue

    def take_expired(self) -> list[Delivery]:
        """Count a tick, and return the sent deliveries for which no report is expected."""
        self._tick_count += 1
        expired = []
        while self._sent and self._sent[0][0] <= self._tick_count:
            _, delivery = self._sent.popleft()
            if not delivery.is_large:
                expired.append(delivery)
            elif self._is_open_and_sent(delivery):
                delivery.has_arrived = True
                self.requests.discard_request(delivery.peer, delivery.request_id)
                self._large.append((self._tick_count + LARGE_RESULT_TICKS, delivery))
        while self._large and self._large[0][0] <= self._tick_count:
            expired.append(self._large.popleft()[1])
        return list(filter(self._is_open_and_sent, expired))

    def _is_open_and_sent(self, delivery: Delivery) -> bool:
        key = delivery.peer, delivery.request_id
        return delivery.is_sent and self.by_request.get(key) is delivery

    def _mark_sent(self, delivery: Delivery) -> None:
        delivery.is_sent = True
        self._sent.append((self._tick_count + SENT_RESULT_TICKS, delivery))


def _is_large(reply: CallState) -> bool:
    call = reply.call
    return len(call.token_data) >= MIN_LARGE_TOKEN_BYTES or measure_result(call) >= MIN_BULK_BYTES
