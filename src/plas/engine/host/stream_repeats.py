"""Paces the `Stream` commands, each of which makes a real server's attempt repeat its output."""

from collections.abc import Iterable, Iterator

from plas.protocol.engines import LOGPROBS_CHANNEL, Dispatch, Progress, Stream

MAX_REPEATED_BYTES = 8 << 20
"""Per stream interval. The repeat that exceeds this is still sent whole."""


class StreamRepeats:
    """Those of one generation. The owner answers a snapshot with a `Stream` per watched attempt."""

    def __init__(self, streaming_ids: Iterable[int] = ()) -> None:
        self._muted_ids = set(streaming_ids)
        """Their earlier deltas can be lost, so their next ones must start from offset 0."""
        self._commands: dict[int, Stream] = {}
        self._bulk_commands: dict[int, Stream] = {}
        """Those of attempts with token data, which can be hundreds of times their text."""
        self._repeated_bytes = 0
        self._is_congested = False

    def add_command(self, command: Stream, dispatch: Dispatch) -> None:
        commands = self._bulk_commands if dispatch.sampling.returns_token_data else self._commands
        commands[command.attempt_id] = command

    def start_interval(self, is_congested: bool) -> None:
        self._is_congested = is_congested
        if not is_congested:
            self._repeated_bytes = 0

    def take_commands(self) -> Iterator[Stream]:
        """The caller passes the reports of each command to `filter_progress` before the next."""
        for commands in (self._commands, self._bulk_commands):
            while commands and self._repeated_bytes < MAX_REPEATED_BYTES:
                command = commands.pop(next(iter(commands)))
                self._muted_ids.discard(command.attempt_id)
                yield command

    def filter_progress(self, progress: Progress) -> None:
        """Remove or count the deltas of `progress`."""
        if progress.attempt_id in self._muted_ids:
            progress.deltas = None
        elif progress.deltas and not progress.continues_deltas:
            self._repeated_bytes += sum(len(delta.text) for delta in progress.deltas)
        elif progress.deltas and self._is_congested:  # The result supplies the rest.
            deltas = [delta for delta in progress.deltas if delta.channel != LOGPROBS_CHANNEL]
            progress.deltas = deltas or None
