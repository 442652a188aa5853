"""Shows that the checks can fail: runs them on copies of the source with a defect for each.

python -m tests.acceptance.mutations DIRECTORY [MUTANT ...]
"""

import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from tests.acceptance.patching import Patch, use_patched_source


@dataclass
class Mutant:
    command: str
    """The arguments of `python -m`, with `{}` for the output directory."""
    patches: list[Patch]
    expected_patterns: list[str]


# The message that only this defect causes, the file, the correct code and its replacement.
MUTATIONS = (
    (
        r"the total is \d+ us after",
        "scheduler/core/reports.py",
        "attempt.record.ceiling_us, None, now)\n\n    def _fail_sampled_streams",
        "attempt.record.service_us, None, now)\n\n    def _fail_sampled_streams",
    ),
    (
        r"exceeds the work by \d+ us; the limit is 0",
        "scheduler/state/usage.py",
        "return max(min_charge_us,",
        "return 1 + max(min_charge_us,",
    ),
    (
        "with no fault of|overlaps its retry|ran twice",
        "scheduler/core/reports.py",
        "received_ids = {",
        "snapshot.attempts = []; received_ids = {",
    ),
    (
        "precedes its dependency",
        "scheduler/core/submission.py",
        "request.parent, request.depends_on",
        "request.parent, ()",
    ),
    (
        "delivered another text",
        "gateway/compatible/rendering.py",
        "(channel, text)",
        "(channel, text[1:])",
    ),
    (
        "has two results",
        "scheduler/log/writer.py",
        "encode_record(call))",
        "encode_record(msgspec.structs.replace(call, text=call.text[::-1])))",
    ),
    (r"put c\d+ got 202", "scheduler/core/submission.py", "if program.record.is_finished or", "if"),
    ("cached tokens", "gateway/prompts.py", "if self._is_private:", "if False:"),
)
# The same for `stock_clients`, with the message that it must print.
AGENT_MUTATIONS = (
    ("another prompt", "engine/adapter/conversation.py", "call.reasoning or None", "None"),
    (
        "usage of",
        "scheduler/log/replay.py",
        "usage.tenant] = usage",
        "usage.tenant] = usage; usage.usage.call_count = 0",
    ),
    ("deleted output", "scheduler/log/writer.py", "batch.dropped_results += [call", "_ = [call"),
    ("unneeded prompt", "gateway/prompts.py", "prompt = call.retains_prompt", "prompt = True"),
)
SERVER_LOG_PATCHES = [
    # A result that the host has held during a takeover is dropped.
    (
        "scheduler/core/reports.py",
        "received_ids = {",
        "snapshot.attempts = []; received_ids = {",
    ),
    (
        "engine/adapter/attempt.py",
        "bound_us - service_us)\n",
        "bound_us - service_us) * 0; self.service_us //= 2\n",
    ),
]
WRONG_TOKEN_COUNT = (
    "engine/adapter/attempt.py",
    "output_tokens=output.completion.final",
    "output_tokens=1 + output.completion.final",
)
INCOMPLETE_RESTORE = (
    "admin/backup/commands.py",
    "record_restore(connection,",
    'connection.execute("DELETE FROM results WHERE random() % 2"); record_restore(connection,',
)
INFERENCE_PATCHES = [
    (
        "scheduler/core/lifecycle.py",
        "report.tool_calls or _continues",
        "not report.tool_calls or _continues",
    ),
    ("gateway/compatible/programs.py", "return Session(root,", 'return Session("constant",'),
]
# A call leaves the shard's queue only by promotion, and only after three times the threshold.
STARVATION_PATCHES = [
    ("policy/binding.py", "while other_loads and", "while priority_class is BATCH and"),
    ("policy/binding.py", "if not idle_loads or", "if True or"),
    ("policy/call_queue.py", "peek(now - threshold_s)", "peek(now - 3 * threshold_s)"),
]
# An agent stops at its first violation, so defects that would mask each other run separately.
MUTANTS = {
    "native": Mutant(
        "tests.acceptance local {} --duration-s=100 --workers=100 --burst-size=0",
        [mutation[1:] for mutation in MUTATIONS],
        [message for message, *_ in MUTATIONS],
    ),
    "progress": Mutant(
        "tests.acceptance local {} --duration-s=45 --workers=20 --burst-size=400 --no-faults",
        STARVATION_PATCHES,
        ["check_progress: [1-9]", "check_program_progress: [1-9]"],
    ),
    "proved-bound": Mutant(
        "tests.acceptance.progress_bound {} largest-in-a-round",
        STARVATION_PATCHES,
        ["exceeds worst_case_bound_s"],
    ),
    "stock": Mutant(
        "tests.acceptance.stock_clients {} --duration-s=100",
        [mutation[1:] for mutation in AGENT_MUTATIONS],
        [message for message, *_ in AGENT_MUTATIONS],
    ),
    "server-log": Mutant(
        "tests.acceptance.stock_clients {} --duration-s=100",
        SERVER_LOG_PATCHES,
        ["which no fault has hit", "but the servers have logged"],
    ),
    "output": Mutant(
        "tests.acceptance.stock_clients {} --duration-s=3 --agents=4 --no-faults",
        [WRONG_TOKEN_COUNT],
        ["the output for"],
    ),
    "inference": Mutant(
        "tests.acceptance.stock_clients {} --duration-s=20 --agents=20 --no-faults",
        INFERENCE_PATCHES,
        ["continued after its end", "a tool result moved", "belongs to another conversation"],
    ),
    "restore": Mutant(
        "tests.acceptance.stock_clients {} --duration-s=15 --agents=10 --no-faults",
        [INCOMPLETE_RESTORE],
        ["the stored result of"],
    ),
}


def run_mutant(directory: Path, mutant: Mutant) -> list[str]:
    """Return the `expected_patterns` that the output of `mutant.command` lacks."""
    use_patched_source(directory, mutant.patches)
    arguments = [argument.format(directory / "run") for argument in mutant.command.split()]
    command = [sys.executable, "-m", *arguments]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    print(output)
    return [pattern for pattern in mutant.expected_patterns if not re.search(pattern, output)]


def main() -> int:
    directory, names = Path(sys.argv[1]), sys.argv[2:] or MUTANTS
    missed = [pattern for name in names for pattern in run_mutant(directory / name, MUTANTS[name])]
    print("checks that missed their defect:", missed)
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
