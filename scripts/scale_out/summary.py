"""Combines the `results` directories of a fleet's machines."""

import itertools
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from scripts.scale_out.load import HISTOGRAM_BINS_PER_OCTAVE, UNFINISHED_BIN

CONTROL_PLANE_ROLES = ("gateway", "scheduler", "store")


def summarize_cpu(paths: list[Path], start_at: float, end_at: float) -> dict:
    """No process may restart between `start_at` and `end_at`, since that resets its counters."""
    cpu_s, cell_totals, live_programs = Counter(), Counter(), defaultdict(int)
    machine_loads, memory_sizes = [], []
    for path in paths:
        samples = map(json.loads, path.read_text().splitlines())
        samples = [sample for sample in samples if start_at <= sample["time_s"] < end_at]
        first, last = samples[0], samples[-1]
        if first.get("is_added"):
            continue
        cpu_s.update(last["cpu_s"])
        cpu_s.subtract(first["cpu_s"])
        machine_loads.append(max(sample["machine_cpu_percent"] for sample in samples[1:]))
        memory_sizes.append(max(sample["memory_mb"] for sample in samples))
        if "store" in first["cpu_s"]:
            cell_totals.update(last["cell"])
            cell_totals.subtract({name: first["cell"][name] for name in ("calls", "epochs")})
            for index, sample in enumerate(samples):
                live_programs[index] += sample.get("cell", {}).get("live_programs", 0)
    cpu_us = {role: round(1e6 * cpu_s[role] / cell_totals["calls"], 1) for role in sorted(cpu_s)}
    return {
        "servers": len(paths),
        "engines": cell_totals["engines"],
        "calls": cell_totals["calls"],
        "calls_per_s": round(cell_totals["calls"] / (last["time_s"] - first["time_s"])),
        "peak_live_programs": max(live_programs.values()),
        "takeovers": cell_totals["epochs"],
        "cpu_us_per_call": cpu_us,
        "control_plane_cpu_us_per_call": round(sum(cpu_us[r] for r in CONTROL_PLANE_ROLES), 1),
        "peak_machine_cpu_percent": {
            "median": statistics.median(machine_loads),
            "max": max(machine_loads),
        },
        "peak_machine_memory_mb": max(memory_sizes),
    }


def summarize_loads(loads: list[dict]) -> dict:
    bins = Counter()
    for load in loads:
        bins.update({int(index): count for index, count in load["short_slowdown_bins"].items()})
    indexes = sorted(bins)
    ranks = list(itertools.accumulate(bins[index] for index in indexes))

    def find_percentile(share: float) -> float | None:
        index = next(i for i, rank in zip(indexes, ranks, strict=True) if rank >= share * ranks[-1])
        return (
            None if index == UNFINISHED_BIN else round(2 ** (index / HISTOGRAM_BINS_PER_OCTAVE), 2)
        )

    summed_names = ("calls", "programs", "failed_programs", "refused_programs")
    return {
        "clients": len(loads),
        **{name: sum(load[name] for load in loads) for name in summed_names},
        **{
            name: round(max(load[name] for load in loads), 2)
            for name in ("max_lag_s", "max_wait_s")
        },
        "unfinished_short_programs": bins[UNFINISHED_BIN],
        "short_p50_slowdown": find_percentile(0.5),
        "short_p99_slowdown": find_percentile(0.99),
    }


def summarize_checks(verdicts: list[dict]) -> dict:
    names = ("completed_calls", "reread_calls", "lost_attempts", "settled_totals", "outages")
    return {
        "cells": len(verdicts),
        **{name: sum(verdict["coverage"][name] for verdict in verdicts) for name in names},
        "longest_wait_s": max(verdict["coverage"]["longest_wait_s"] for verdict in verdicts),
        "violations": Counter(v["check"] for verdict in verdicts for v in verdict["violations"]),
    }


def summarize_results(directories: list[Path], start_at: float, end_at: float) -> dict:
    def find_files(name: str) -> list[Path]:
        return [path for directory in directories for path in directory.glob(name)]

    summary = {"cpu": summarize_cpu(find_files("samples.jsonl"), start_at, end_at)}
    for name, summarize in (("load", summarize_loads), ("check", summarize_checks)):
        if paths := find_files(f"{name}*.json"):
            summary[name] = summarize([json.loads(path.read_text()) for path in paths])
    return summary
