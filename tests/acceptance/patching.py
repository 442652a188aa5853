"""Makes child processes run a modified copy of the source."""

import importlib.util
import os
import shutil
from collections.abc import Iterable
from pathlib import Path

Patch = tuple[str, str, str]
"""The file, the present code and its replacement."""

# With the default limits, the log is first truncated after more than ten minutes.
SMALL_LOG_PATCHES: tuple[Patch, ...] = (
    ("scheduler/log/compaction.py", "retained_s: float = 600.0", "retained_s: float = 4.0"),
    (
        "scheduler/log/compaction.py",
        "compaction_interval_s: float = 60.0",
        "compaction_interval_s: float = 1.0",
    ),
    ("scheduler/log/compaction.py", "MIN_BYTES_PER_S = 256 << 10", "MIN_BYTES_PER_S = 32 << 10"),
    ("store/postgres/client.py", "MAX_SEGMENT_S = 240.0", "MAX_SEGMENT_S = 2.0"),
    ("store/postgres/client.py", "TRIM_INTERVAL_S = 5.0", "TRIM_INTERVAL_S = 0.1"),
)


def use_patched_source(directory: Path, patches: Iterable[Patch]) -> None:
    source_directory = Path(importlib.util.find_spec("plas").origin).parent
    package = shutil.copytree(source_directory, directory.resolve() / "src" / "plas")
    for file_name, code, replacement in patches:
        source = (package / file_name).read_text()
        assert code in source, f"{file_name} no longer contains {code!r}"
        (package / file_name).write_text(source.replace(code, replacement))
    os.environ["PYTHONPATH"] = f"{package.parent}:{os.environ.get('PYTHONPATH', '.')}"
