"""Passes trace records to the exporter's process, and drops those for which it is too slow."""

import asyncio
import logging
import os
import sys
from asyncio.subprocess import PIPE, Process
from collections.abc import Mapping
from contextlib import suppress
from importlib.metadata import entry_points

import msgspec

from plas.scheduler.state.trace_records import TraceRecord

SEND_INTERVAL_S = 0.25
MAX_BUFFERED_BYTES = 8 << 20
"""About 30,000 calls."""
REVIEW_INTERVAL_S = 10.0
"""Between two warnings of dropped records, and between two starts of the exporter."""
STOP_TIMEOUT_S = 2.0
EXPORTER_GROUP = "opentelemetry_traces_exporter"
EXPORTER_NAMES = {"http/protobuf": "otlp_proto_http", "grpc": "otlp_proto_grpc"}
"""The entry point of each OTLP protocol."""

logger = logging.getLogger(__name__)


def select_exporter(environment: Mapping[str, str]) -> str | None:
    """Return the entry point of the exporter that the `OTEL_` variables select, if any.

    A missing package is only logged, because a platform can set the variables for all programs.
    """

    def get_otlp_setting(name: str) -> str | None:
        prefix = "OTEL_EXPORTER_OTLP"
        return environment.get(f"{prefix}_TRACES_{name}") or environment.get(f"{prefix}_{name}")

    name = environment.get("OTEL_TRACES_EXPORTER") or (
        "otlp" if get_otlp_setting("ENDPOINT") else "none"
    )
    if name == "none" or environment.get("OTEL_SDK_DISABLED", "").lower() == "true":
        return None
    if name == "otlp":
        protocol = get_otlp_setting("PROTOCOL") or "http/protobuf"
        name = EXPORTER_NAMES.get(protocol, protocol)
    if name not in (names := entry_points(group=EXPORTER_GROUP).names):
        logger.warning(
            "traces are off: the OTEL_ variables select the exporter %r, and the installed ones "
            "are %s; `pip install 'plas[otel]'` adds that for the protocol http/protobuf",
            name,
            sorted(names),
        )
        return None
    return name


class TraceSender:
    """The SDK takes more CPU time per call than the scheduler, so it runs in another process."""

    def __init__(self, fleet_id: str, time_scale: float) -> None:
        name = select_exporter(os.environ)
        self.records: list[TraceRecord] | None = None if name is None else []
        """The shards append to this list. It is None while traces are off."""
        self._arguments = ("-P", "-m", f"{__package__}.exporter", name or "", fleet_id)
        self._time_scale = time_scale
        self._process: Process | None = None
        self._dropped_count = 0

    async def run(self) -> None:
        if self.records is None:
            await asyncio.Event().wait()
        while True:
            if self._process is None or self._process.returncode is not None:
                await self._start_exporter()
            for _ in range(round(REVIEW_INTERVAL_S / SEND_INTERVAL_S)):
                await asyncio.sleep(SEND_INTERVAL_S)
                self._send_records()
            if self._dropped_count:
                logger.warning(
                    "dropped %d trace records: the exporter is behind or has failed",
                    self._dropped_count,
                )
                self._dropped_count = 0

    async def close(self) -> None:
        """Give the exporter `STOP_TIMEOUT_S` for the remaining records."""
        if (process := self._process) is not None and process.stdin is not None:
            self._send_records()
            process.stdin.close()
            with suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), STOP_TIMEOUT_S)
            if process.returncode is None:
                process.kill()
                await process.wait()

    async def _start_exporter(self) -> None:
        try:
            self._process = await asyncio.create_subprocess_exec(
                sys.executable, *self._arguments, str(self._time_scale), stdin=PIPE
            )
        except OSError as error:
            logger.warning("cannot start the trace exporter: %s", error)

    def _send_records(self) -> None:
        if not self.records:
            return
        pipe = self._process.stdin if self._process else None
        if (
            pipe is None
            or pipe.is_closing()
            or pipe.transport.get_write_buffer_size() > MAX_BUFFERED_BYTES
        ):
            self._dropped_count += len(self.records)
        else:
            pipe.write(msgspec.json.Encoder().encode_lines(self.records))
        self.records.clear()
