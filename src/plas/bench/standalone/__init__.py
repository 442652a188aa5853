"""A simulated engine that serves HTTP by itself and reports what stock vLLM reports."""

from plas.bench.standalone.server import StandaloneEngine, send_streams

__all__ = ["StandaloneEngine", "send_streams"]
