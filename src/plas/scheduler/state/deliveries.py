"""The results of calls without an ID, from their commit until they have reached their gateway.

A result that has left the scheduler can have reached its client, so no retry may claim it unless
the gateway reports otherwise. A result therefore leaves only once its gateway has answered a probe.
"""

from collections import OrderedDict, deque

import msgspec

from plas.protocol.calls import CallState, Error
from plas.scheduler.state.commits import Messages
from plas.scheduler.state.probes import PeerProbes
from plas.scheduler.state.request_index import RequestIndex, RequestKey, RetryKey

CallKey = tuple[str, str, str]
"""A tenant, a program ID and a call ID."""

SENT_RESULT_TICKS = 2
"""The time in which an `Unsubscribe` can cross a result."""


class Delivery(msgspec.Struct, eq=False, gc=False):
    peer: int
    request_id: int
    call_key: CallKey
    needs_probe: bool
    """False for the reply to a new request, which has proved as much as a probe."""
    is_sent: bool = False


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
        self._tick_count = 0

    def add_delivery(self, delivery: Delivery, retry_key: RetryKey) -> None:
        self.by_request[delivery.peer, delivery.request_id] = delivery
        self.requests.add_request(delivery.peer, delivery.request_id, retry_key)

    def remove_delivery(self, delivery: Delivery, sends_result: bool) -> None:
        """`sends_result` applies to a result that is being withheld."""
        peer = delivery.peer
        if self.by_request.get((peer, delivery.request_id)) is delivery:
            del self.by_request[peer, delivery.request_id]
            self.requests.discard_request(peer, delivery.request_id)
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
        """Return the withheld deliveries of the peers that do not answer their probes."""
        peers = filter(self._probes.is_overdue, self._withheld)
        return [delivery for peer in peers for delivery in self._withheld[peer]]

    def take_expired(self) -> list[Delivery]:
        """Count a tick, and return the sent deliveries that no `Unsubscribe` can cross any more."""
        self._tick_count += 1
        expired = []
        while self._sent and self._sent[0][0] <= self._tick_count:
            expired.append(self._sent.popleft()[1])
        return expired

    def _mark_sent(self, delivery: Delivery) -> None:
        delivery.is_sent = True
        self._sent.append((self._tick_count + SENT_RESULT_TICKS, delivery))
