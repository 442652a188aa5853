"""Runs a command, and ends all of its descendants once it or the parent process has ended.

Patroni detaches PostgreSQL, so neither a process group nor a parent-death signal reaches it.
Usage: `python -m plas.deploy.member.reaper PARENT_PID COMMAND...`. SIGTERM is passed on to the
command, and SIGINT ends everything at once.
"""

import ctypes
import os
import signal
import sys
import time
from contextlib import suppress

import psutil

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
QUIT_TIMEOUT_S = 1.0


def end_processes(processes: list[psutil.Process]) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            # After SIGQUIT, PostgreSQL removes its shared memory but writes no checkpoint.
            is_postgres = process.name() == "postgres"
            process.send_signal(signal.SIGQUIT if is_postgres else signal.SIGKILL)
            process.resume()
    deadline = time.monotonic() + QUIT_TIMEOUT_S
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            while process.status() != psutil.STATUS_ZOMBIE and time.monotonic() < deadline:
                time.sleep(0.005)
            process.kill()


def run_command(parent_pid: int, command: list[str]) -> int:
    signals = {signal.SIGCHLD, signal.SIGCONT, signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    prctl = ctypes.CDLL(None).prctl
    prctl(PR_SET_CHILD_SUBREAPER, 1)
    prctl(PR_SET_PDEATHSIG, signal.SIGCONT)  # Unlike other signals, it wakes a stopped process.
    child_pid = os.posix_spawnp(command[0], command, os.environ, setsigmask=())
    try:
        while os.getppid() == parent_pid and (received := signal.sigwait(signals)) != signal.SIGINT:
            if received == signal.SIGTERM:
                os.kill(child_pid, signal.SIGTERM)
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                if ended[0] == child_pid:
                    return os.waitstatus_to_exitcode(ended[1])
        return 1
    finally:
        while descendants := psutil.Process().children(recursive=True):
            end_processes(descendants)
            with suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0]:
                    pass


if __name__ == "__main__":
    sys.exit(run_command(int(sys.argv[1]), sys.argv[2:]))
