"""A client that hides its attained service by submitting one program under several IDs."""

from plas.bench.workload import WorkloadCall, WorkloadProgram
from plas.protocol.calls import Submit
from plas.protocol.chat import build_output_segment


class ProgramRenamer:
    """Gives `program` a new ID after every `calls_per_program_id` calls, with the same prompts."""

    def __init__(self, program: WorkloadProgram, calls_per_program_id: int) -> None:
        self._program_ids = {
            call.call_id: f"{program.program_id}#{index // calls_per_program_id}"
            for index, call in enumerate(program.calls)
        }
        self._contexts: dict[str | None, bytes] = {None: b""}

    def rename_request(self, request: Submit) -> None:
        """Set the program ID of `request`, and inline a parent that has another program ID."""
        program_ids = self._program_ids
        request.program_id = program_id = program_ids[request.call_id]
        prompt = self._contexts[request.call_id] = self._contexts[request.parent] + request.segments
        request.depends_on = tuple(
            call_id for call_id in request.depends_on if program_ids[call_id] == program_id
        )
        if request.parent is not None and program_ids[request.parent] != program_id:
            request.parent, request.segments = None, prompt

    def record_output(self, call: WorkloadCall, text: str) -> None:
        self._contexts[call.call_id] += build_output_segment(text, b"")
