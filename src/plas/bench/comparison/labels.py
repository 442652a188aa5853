"""Names the runs of one setup, so that only runs with equal settings share a label."""

from pathlib import Path
from typing import Any

import msgspec

from plas.bench.metadata import WorkloadMetadata
from plas.bench.simulator.settings import SimulationSettings, build_default_settings

_UNLABELLED_FIELDS = ("policy.name", "stops_when_scored")
"""The first is the start of every label, and the second changes no figure."""


def _flatten_fields(fields: dict[str, Any], prefix: str = "") -> dict[str, str]:
    values: dict[str, str] = {}
    for name, value in fields.items():
        if isinstance(value, dict):
            values |= _flatten_fields(value, f"{prefix}{name}.")
        elif isinstance(value, float):
            values[prefix + name] = f"{value:.12g}"
        else:
            is_text = isinstance(value, str)
            values[prefix + name] = value if is_text else msgspec.json.encode(value).decode()
    return values


def _label_simulation(settings: SimulationSettings, others: list[SimulationSettings]) -> str:
    """List the non-default settings of the policy, and those others in which the runs differ."""
    defaults = build_default_settings(WorkloadMetadata(), settings.engine_count)
    own, default, *all_fields = (
        _flatten_fields(msgspec.to_builtins(item)) for item in (settings, defaults, *others)
    )
    parts = [
        f"{name.removeprefix('policy.').removeprefix('parameters.')}={value}"
        for name, value in own.items()
        if name not in _UNLABELLED_FIELDS
        and value != default.get(name)
        and (name.startswith("policy.") or any(item.get(name) != value for item in all_fields))
    ]
    return ":".join([settings.policy.name, *parts])


def _label_file(path: Path, paths: list[Path]) -> str:
    """Return the shortest end of `path` that no other of `paths` has."""
    parts = path.absolute().parts
    label = str(path)
    for length in range(1, len(parts)):
        if sum(item.absolute().parts[-length:] == parts[-length:] for item in paths) == 1:
            label = "/".join(parts[-length:]).removesuffix(".json")
            break
    # Bytes of a file name that the locale cannot decode are surrogates, which UTF-8 cannot encode.
    return label.encode(errors="surrogateescape").decode(errors="backslashreplace")


def build_labels(settings_by_path: dict[Path, SimulationSettings | None]) -> dict[Path, str]:
    """A live run has no settings, so its file names it."""
    encoded = {msgspec.json.encode(item): item for item in settings_by_path.values() if item}
    labels = {key: _label_simulation(item, list(encoded.values())) for key, item in encoded.items()}
    return {
        path: labels[msgspec.json.encode(item)] if item else _label_file(path, [*settings_by_path])
        for path, item in settings_by_path.items()
    }
