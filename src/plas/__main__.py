"""Entry point of `plas` and `python -m plas`."""

import signal
import sys


def main() -> int:
    # The imports take long enough for a reload to arrive. `cli.main` unblocks the signal.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    from plas.cli.main import main as run_command

    return run_command()


if __name__ == "__main__":
    sys.exit(main())
