"""Gives each discovered server to one of the hosts that have found it. It performs no I/O."""

from collections import defaultdict

from xxhash import xxh3_64_intdigest

from plas.protocol.settings import HOST_TIMEOUT_S
from plas.protocol.wire import ServerAssignment, ServerClaim

SETTLE_TIME_S = 1.0
"""A host gets a server once it has been the first choice for this long. Hosts find a server, and a
new assigner, at slightly different times."""


class ServerAssigner:
    """Chooses by rendezvous hashing, so another scheduler reaches the same result from the claims.

    A server's previous host keeps it until the chosen one serves it, so it is never without one.
    """

    def __init__(self) -> None:
        self._claims: dict[str, ServerClaim] = {}
        self._claimed_at: dict[str, float] = {}
        self._choices: dict[str, tuple[str, float]] = {}
        """By URL, the host that should serve it, and the time from which it may."""
        self._serving_hosts: dict[str, str] = {}
        """By URL, the first choice among the hosts that serve it."""

    def answer_claim(self, claim: ServerClaim, now: float) -> ServerAssignment:
        silent_hosts = [h for h, time in self._claimed_at.items() if now - time > HOST_TIMEOUT_S]
        for host in silent_hosts:
            del self._claims[host], self._claimed_at[host]
        if not self._claims:
            self._choices.clear()  # Another scheduler can have assigned the servers meanwhile.
        self._claimed_at[claim.host] = now
        if silent_hosts or claim != self._claims.get(claim.host):
            self._claims[claim.host] = claim
            self._choose_hosts(now)
        urls, is_chosen = [], False
        for url in claim.urls:
            if url in self._choices:  # Otherwise all of its hosts stop.
                host, valid_at = self._choices[url]
                is_chosen |= host == claim.host
                if self._serving_hosts.get(url) == claim.host or (
                    host == claim.host and valid_at <= now
                ):
                    urls.append(url)
        is_served = any(url in self._serving_hosts for url in claim.urls)
        return ServerAssignment(urls, is_spare=is_served and not is_chosen)

    def _choose_hosts(self, now: float) -> None:
        ranks_by_url = defaultdict(list)
        for host, claim in self._claims.items():
            serving_urls = set(claim.serving_urls)
            for url in claim.urls:
                weight = xxh3_64_intdigest(f"{host} {url}".encode())
                ranks_by_url[url].append((claim.is_stopping, weight, host, url in serving_urls))
        previous_choices, self._choices, self._serving_hosts = self._choices, {}, {}
        for url, ranks in ranks_by_url.items():
            is_stopping, _, host, _ = min(ranks)
            if not is_stopping:
                choice = previous_choices.get(url)
                is_same = choice is not None and choice[0] == host
                self._choices[url] = choice if choice and is_same else (host, now + SETTLE_TIME_S)
            if serving_ranks := [rank for rank in ranks if rank[3]]:
                self._serving_hosts[url] = min(serving_ranks)[2]
