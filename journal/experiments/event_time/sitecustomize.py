"""Samples the event loop of an unmodified plas node. `measure.py` puts it on `PYTHONPATH`.

uvloop has no hook around its callbacks, but it runs each in a `contextvars.Context`, and the
interpreter counts the entries and exits. Samples with the same count belong to one callback.
"""

import asyncio
import atexit
import contextvars
import ctypes
import gc
import json
import os
import signal
import sys
import time
from collections import Counter
from pathlib import Path

ROLES = ("scheduler", "gateway", "engine")
SAMPLE_INTERVAL_S = 0.004
MIN_RECORDED_S = 0.02
TARGET_S = 0.1
WRITE_INTERVAL_S = 0.25
THREAD_STATE_WORD_COUNT = 32
MAIN_TASK_NAME = "run.<locals>.wrapper"


def find_context_version():
    """Return `PyThreadState.context_ver` of this thread, the only word that a run raises by 2."""
    ctypes.pythonapi.PyThreadState_Get.restype = ctypes.c_void_p
    address = ctypes.pythonapi.PyThreadState_Get()
    words = (ctypes.c_uint64 * THREAD_STATE_WORD_COUNT).from_address(address)
    initial_words = words[:]
    contextvars.Context().run(int)
    (index,) = [index for index, word in enumerate(words[:]) if word == initial_words[index] + 2]
    return ctypes.c_uint64.from_address(address + 8 * index)


def list_functions(frame):
    """Return the qualified names from the loop's callback to `frame`."""
    names = []
    while frame is not None and frame.f_code.co_qualname != "Runner.run":
        names.append(frame.f_code.co_qualname)
        frame = frame.f_back
    return tuple(reversed(names))


def find_hottest_stack(stack_times_s):
    """Descend into the callee with the most time. Return each name with its inclusive time."""
    path = []
    while True:
        depth, callee_times_s = len(path), Counter()
        for stack, cpu_s in stack_times_s.items():
            if len(stack) > depth:
                callee_times_s[stack[depth]] += cpu_s
        if not callee_times_s:
            return path
        name, cpu_s = callee_times_s.most_common(1)[0]
        path.append((name, cpu_s))
        stack_times_s = {s: t for s, t in stack_times_s.items() if s[depth : depth + 1] == (name,)}


class Span:
    """A callback, or an iteration of the loop."""

    def __init__(self):
        self.cpu_s = 0.0
        self.stack_times_s = Counter()

    def add_sample(self, stack, cpu_s):
        self.cpu_s += cpu_s
        self.stack_times_s[stack] += cpu_s

    def summarize(self):
        return {
            "cpu_s": self.cpu_s,
            "time": time.strftime("%T"),
            "stack": find_hottest_stack(self.stack_times_s),
        }


class Sampler:
    def __init__(self, role, output_path):
        self._role, self._output_path = role, output_path
        self._context_version = find_context_version()
        self._sampled_version = 0
        self._sampled_cpu_s = self._written_at = 0.0
        self._event, self._iteration = Span(), None
        self._longest_events = {}
        self._longest_iteration = Span().summarize()
        self._long_event_count = 0
        self._is_sampling = False

    def handle_signal(self, _number, frame):
        if not self._is_sampling:
            self._is_sampling = True
            self._take_sample(frame)
            self._is_sampling = False

    def _take_sample(self, frame):
        """Charge the main thread's CPU time since the last sample to the stack of `frame`."""
        initial_cpu_s, self._sampled_cpu_s = self._sampled_cpu_s, time.thread_time()
        if (loop := asyncio._get_running_loop()) is None:
            return
        stack, cpu_s = list_functions(frame), self._sampled_cpu_s - initial_cpu_s
        if "_find_and_load" in stack:
            if stack[0] == MAIN_TASK_NAME:  # The node is still starting.
                return
            stack = stack[: stack.index("_find_and_load") + 1]
        if self._context_version.value != self._sampled_version:
            self._sampled_version = self._context_version.value
            self._record_event()
            self._long_event_count += self._event.cpu_s > TARGET_S
            self._event = Span()
        if (iteration := self._iteration) is None:
            iteration = self._iteration = Span()
            loop.call_soon_threadsafe(self._end_iteration)
        self._event.add_sample(stack, cpu_s)
        iteration.add_sample(stack, cpu_s)
        # The process can be killed at any time, also in an event that never ends.
        if cpu_s > MIN_RECORDED_S or time.monotonic() > self._written_at + WRITE_INTERVAL_S:
            self._written_at = time.monotonic()
            self._record_event()
            self._write_report()

    def _record_event(self):
        if self._event.cpu_s >= MIN_RECORDED_S:
            event = self._event.summarize()
            name = [n for n, cpu_s in event["stack"] if cpu_s > event["cpu_s"] / 2][:10]
            if event["cpu_s"] > self._longest_events.get(tuple(name), {"cpu_s": 0})["cpu_s"]:
                self._longest_events[tuple(name)] = event

    def _end_iteration(self):
        iteration, self._iteration = self._iteration, None
        if iteration.cpu_s > self._longest_iteration["cpu_s"]:
            self._longest_iteration = iteration.summarize()

    def _write_report(self):
        status = Path("/proc/self/status").read_text()
        report = {
            "role": self._role,
            "process_id": os.getpid(),
            "cpu_s": self._sampled_cpu_s,
            "peak_memory_mib": int(status.partition("VmHWM:")[2].split()[0]) >> 10,
            "long_event_count": self._long_event_count + (self._event.cpu_s > TARGET_S),
            "events": list(self._longest_events.values()),
            "iteration": self._longest_iteration,
        }
        partial_path = self._output_path.with_suffix(".partial")
        partial_path.write_text(json.dumps(report))
        partial_path.rename(self._output_path)


def run_garbage_collector(_phase, _info):
    """Its frame gets the sample that a collection has delayed."""


def install_sampler(output_directory):
    role = next((argument for argument in sys.orig_argv[1:6] if argument in ROLES), None)
    if role is not None:
        sampler = Sampler(role, Path(output_directory, f"{os.getpid()}.json"))
        gc.callbacks.append(run_garbage_collector)
        signal.signal(signal.SIGPROF, sampler.handle_signal)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_INTERVAL_S, SAMPLE_INTERVAL_S)
        # The interpreter restores the default action, which ends the process, before it exits.
        atexit.register(signal.setitimer, signal.ITIMER_PROF, 0)


if directory := os.environ.get("EVENT_TIME_DIRECTORY"):
    install_sampler(directory)
