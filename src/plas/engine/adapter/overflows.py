"""The moments at which a server's open requests can have filled its cache."""


class CacheOverflows:
    """Overflows are numbered. A request has seen those from `count_all` at its start on."""

    def __init__(self) -> None:
        self._excess_tokens: list[float] = []
        """How far the requests' bound has exceeded the cache. Their later counts lower it."""
        self._dropped_count = 0

    def __bool__(self) -> bool:
        return bool(self._excess_tokens)

    def add_overflow(self, excess_tokens: float) -> None:
        self._excess_tokens.append(excess_tokens)

    def count_all(self) -> int:
        return self._dropped_count + len(self._excess_tokens)

    def count_since(self, number: int) -> int:
        return len(self._excess_tokens) - self._get_index(number)

    def count_uncleared(self, number: int) -> int:
        """Return how many since `number` still exceed the cache."""
        return len([item for item in self._excess_tokens[self._get_index(number) :] if item >= 0])

    def subtract_tokens(self, number: int, token_count: int) -> None:
        """Lower the overflows since `number`."""
        index = self._get_index(number)
        self._excess_tokens[index:] = [item - token_count for item in self._excess_tokens[index:]]

    def drop_before(self, number: int) -> None:
        index = self._get_index(number)
        del self._excess_tokens[:index]
        self._dropped_count += index

    def _get_index(self, number: int) -> int:
        return max(number - self._dropped_count, 0)
