"""Finds the requests for calls without an ID that a retry can be repeating."""

from collections.abc import Mapping

RetryKey = tuple[str, bytes]
"""A tenant and a `Submit.retry_key`."""
RequestKey = tuple[int, int]
"""A peer and the ID of its request."""


class RequestIndex:
    def __init__(self) -> None:
        self._retry_keys: dict[RequestKey, RetryKey] = {}
        self._request_ids: dict[RetryKey, dict[int, dict[int, None]]] = {}

    def add_request(self, peer: int, request_id: int, retry_key: RetryKey) -> None:
        self.discard_request(peer, request_id)
        self._retry_keys[peer, request_id] = retry_key
        self._request_ids.setdefault(retry_key, {}).setdefault(peer, {})[request_id] = None

    def discard_request(self, peer: int, request_id: int) -> RetryKey | None:
        """Return the key under which the index had the request, if any."""
        if (retry_key := self._retry_keys.pop((peer, request_id), None)) is not None:
            by_peer = self._request_ids[retry_key]
            del by_peer[peer][request_id]
            if not by_peer[peer]:
                del by_peer[peer]
            if not by_peer:
                del self._request_ids[retry_key]
        return retry_key

    def get_request_ids(self, retry_key: RetryKey) -> Mapping[int, Mapping[int, None]]:
        """Return them by peer."""
        return self._request_ids.get(retry_key, {})
