"""Shows that the checks can fail: runs them on a copy of the source with a defect for each.

python -m journal.experiments.review.mutations DIRECTORY
"""

import subprocess
import sys
from pathlib import Path

from .patching import use_patched_source

# The check that must fail, the file, the correct code and its replacement.
MUTATIONS = (
    (
        "check_service",
        "scheduler/reports.py",
        "end_attempt(attempt, attempt.record.ceiling_us,",
        "end_attempt(attempt, attempt.record.service_us,",
    ),
    ("check_charge", "scheduler/reports.py", "= report.service_us", "= report.service_us + 1"),
    ("check_reruns", "scheduler/reports.py", "if attempt_id in received_ids:", "if False:"),
    (
        "check_order",
        "scheduler/submission.py",
        "request.parent, request.depends_on",
        "request.parent, ()",
    ),
    ("check_streams", "gateway/compatible/rendering.py", "(channel, text)", "(channel, text[1:])"),
    (
        "check_durability",
        "scheduler/log.py",
        "encode_record(call))",
        "encode_record(msgspec.structs.replace(call, text=call.text[::-1])))",
    ),
    ("check_statuses", "scheduler/submission.py", "if program.is_finished or", "if"),
    ("check_private_cache", "gateway/prompts.py", "if self._is_private:", "if False:"),
)


def main() -> int:
    directory = Path(sys.argv[1])
    use_patched_source(directory, [mutation[1:] for mutation in MUTATIONS])
    command = [sys.executable, "-m", __package__, "local", str(directory / "run")]
    options = ["--duration-s", "100", "--workers", "100", "--burst-size", "0"]
    output = subprocess.run([*command, *options], stdout=subprocess.PIPE).stdout
    print(output.decode())
    missed = [name for name, *_ in MUTATIONS if f"{name}: 0 ".encode() in output or not output]
    print("checks that missed their defect:", missed)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
