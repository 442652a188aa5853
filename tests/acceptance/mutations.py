"""Shows that the checks can fail: runs them on a copy of the source with a defect for each.

python -m tests.acceptance.mutations DIRECTORY
"""

import re
import subprocess
import sys
from pathlib import Path

from tests.acceptance.patching import use_patched_source

# The check that must fail, the file, the correct code and its replacement.
MUTATIONS = (
    (
        "check_service",
        "scheduler/core/reports.py",
        "end_attempt(attempt, attempt.record.ceiling_us,",
        "end_attempt(attempt, attempt.record.service_us,",
    ),
    ("check_charge", "scheduler/core/reports.py", "= report.service_us", "= report.service_us + 1"),
    (
        "check_reruns",
        "scheduler/core/reports.py",
        "received_ids = {",
        "snapshot.attempts = []; received_ids = {",
    ),
    (
        "check_order",
        "scheduler/core/submission.py",
        "request.parent, request.depends_on",
        "request.parent, ()",
    ),
    ("check_streams", "gateway/compatible/rendering.py", "(channel, text)", "(channel, text[1:])"),
    (
        "check_durability",
        "scheduler/log/writer.py",
        "encode_record(call))",
        "encode_record(msgspec.structs.replace(call, text=call.text[::-1])))",
    ),
    ("check_statuses", "scheduler/core/submission.py", "if program.is_finished or", "if"),
    ("check_private_cache", "gateway/prompts.py", "if self._is_private:", "if False:"),
)
# The same for `stock_clients`, with the message that it must print.
AGENT_MUTATIONS = (
    ("another prompt", "engine/adapter/conversation.py", "call.reasoning or None", "None"),
    (
        "the output for",
        "engine/adapter/attempt.py",
        "output_tokens=output.completion.final",
        "output_tokens=1 + output.completion.final",
    ),
    (
        "usage of",
        "scheduler/log/replay.py",
        "usage.tenant] = usage",
        "usage.tenant] = usage; usage.usage.call_count = 0",
    ),
    ("deleted output", "scheduler/log/writer.py", "batch.dropped_results += [call", "_ = [call"),
    ("unneeded prompt", "gateway/prompts.py", "prompt = call.retains_prompt", "prompt = True"),
)


def run_mutant(directory: Path, mutations: tuple[tuple[str, ...], ...], *arguments: str) -> str:
    """Return the output of `python -m ARGUMENTS` on a copy of the source with `mutations`."""
    use_patched_source(directory, [mutation[1:] for mutation in mutations])
    command = [sys.executable, "-m", *arguments, str(directory / "run"), "--duration-s=100"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    print(output)
    return output


def main() -> int:
    directory = Path(sys.argv[1])
    options = ("--workers=100", "--burst-size=0", "local")
    output = run_mutant(directory / "native", MUTATIONS, __package__, *options)
    missed = [name for name, *_ in MUTATIONS if not re.search(f"{name}: [1-9]", output)]
    output = run_mutant(directory / "stock", AGENT_MUTATIONS, f"{__package__}.stock_clients")
    missed += [message for message, *_ in AGENT_MUTATIONS if message not in output]
    print("checks that missed their defect:", missed)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
