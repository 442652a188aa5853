"""Entry point of `plas` and `python -m plas`."""

import io
import signal
import sys
from typing import Any


class _StandardOutput(io.FileIO):
    """Discards the output once its reader has exited, so a command still writes its files."""

    def write(self, data: Any) -> int:
        try:
            return super().write(data)
        except BrokenPipeError:
            return len(data)


def main() -> int:
    # The imports take long enough for a reload to arrive. `cli.main` unblocks the signal.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    from plas.cli.main import main as run_command

    if (stream := sys.stdout) is not None:
        buffer = io.BufferedWriter(_StandardOutput(stream.fileno(), "w", closefd=False))
        sys.stdout = io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True)
    return run_command()


if __name__ == "__main__":
    sys.exit(main())
