"""Exports the trace records of its standard input, one JSON line each, until that ends.

Usage: `python -m plas.scheduler.tracing.exporter EXPORTER_NAME FLEET_ID TIME_SCALE`
"""

import os
import signal
import sys
from importlib.metadata import entry_points

import msgspec
from opentelemetry.sdk.trace.export import BatchSpanProcessor

from plas.runtime.logs import configure_logging
from plas.scheduler.state.trace_records import TraceRecord
from plas.scheduler.tracing.sender import EXPORTER_GROUP
from plas.scheduler.tracing.spans import SpanBuilder

NICE_INCREMENT = 10
RECORDS_PER_FLUSH = 256
"""Their spans fit the SDK's default queue. A slow collector thus fills the scheduler's buffer,
which drops whole calls, and not that queue, which would drop parts of them."""


def export_records(exporter_name: str, fleet_id: str, time_scale: float) -> None:
    builder = SpanBuilder(fleet_id, time_scale)
    create_exporter = entry_points(group=EXPORTER_GROUP)[exporter_name].load()
    builder.provider.add_span_processor(BatchSpanProcessor(create_exporter()))
    decode = msgspec.json.Decoder(TraceRecord).decode
    for count, line in enumerate(sys.stdin.buffer, 1):
        if line.endswith(b"\n"):  # A scheduler that is killed can leave a part of a line.
            builder.add_record(decode(line))
        if count % RECORDS_PER_FLUSH == 0:
            builder.provider.force_flush()
    builder.provider.shutdown()


if __name__ == "__main__":
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):  # They are for the scheduler.
        signal.signal(number, signal.SIG_IGN)
    # This process can outlive its scheduler, whose lock on a data directory it has inherited.
    os.closerange(3, os.sysconf("SC_OPEN_MAX"))
    os.nice(NICE_INCREMENT)
    configure_logging("warning")
    export_records(sys.argv[1], sys.argv[2], float(sys.argv[3]))
