"""Child processes that cannot outlive their parent."""

import ctypes
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

PR_SET_PDEATHSIG = 1
PLAS_COMMAND = (sys.executable, "-P", "-m", "plas")
"""-P keeps modules in the working directory from shadowing the installed ones."""


def spawn_child(
    command: Sequence[str],
    log_path: Path,
    pass_fds: Sequence[int] = (),
    group_id: int | None = None,
    extra_environment: dict[str, str] | None = None,
) -> subprocess.Popen[bytes]:
    """Start `command` in its own session, with its output appended to `log_path`.

    Linux kills the child when the calling thread ends, so call this from the main thread.
    """
    parent_pid = os.getpid()
    prctl = ctypes.CDLL(None).prctl

    def bind_to_parent() -> None:
        prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent_pid:
            os._exit(1)

    with log_path.open("ab") as log_file:
        return subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            pass_fds=pass_fds,
            group=group_id,
            env=os.environ | (extra_environment or {}),
            start_new_session=True,
            preexec_fn=bind_to_parent,
        )
