"""Programs whose calls reach the shard under other program IDs than the workload's."""

from abc import ABC, abstractmethod

from plas.bench.workload import WorkloadCall, WorkloadProgram
from plas.gateway.compatible.programs import find_session, find_session_hash
from plas.protocol.calls import Submit
from plas.protocol.chat import build_output_segment
from plas.protocol.routing import SUCCESSOR_SEPARATOR, build_stored_id


class ProgramRenamer(ABC):
    """Keeps the prompts of a program whose calls have several program IDs."""

    def __init__(self) -> None:
        self._program_ids: dict[str, str] = {}
        self._contexts: dict[str | None, bytes] = {None: b""}

    @abstractmethod
    def _select_program_id(self, call_id: str) -> str: ...

    def rename_request(self, request: Submit) -> None:
        """Set the program ID of `request`, and inline a parent that has another program ID."""
        program_ids, program_id = self._program_ids, self._select_program_id(request.call_id)
        request.program_id = program_ids[request.call_id] = program_id
        prompt = self._contexts[request.call_id] = self._contexts[request.parent] + request.segments
        request.depends_on = tuple(
            call_id for call_id in request.depends_on if program_ids[call_id] == program_id
        )
        if request.parent is not None and program_ids[request.parent] != program_id:
            request.parent, request.segments = None, prompt

    def record_output(self, call: WorkloadCall, text: str) -> None:
        self._contexts[call.call_id] += build_output_segment(text, b"")


class PeriodicRenamer(ProgramRenamer):
    """A client that hides its attained service with a new ID every `calls_per_program_id` calls."""

    def __init__(self, program: WorkloadProgram, calls_per_program_id: int) -> None:
        super().__init__()
        self._planned_ids = {
            call.call_id: f"{program.program_id}#{index // calls_per_program_id}"
            for index, call in enumerate(program.calls)
        }

    def _select_program_id(self, call_id: str) -> str:
        return self._planned_ids[call_id]


def derive_session_root(session: str) -> str:
    """Return what the gateway makes of the header `X-Session-Id`. It selects the shard."""
    found = find_session({b"x-session-id": session.encode()})
    assert found is not None
    return found.root


def derive_stored_id(program: WorkloadProgram) -> str:
    """Return the ID under which a shard stores `program` if its client names it."""
    headers = {b"x-session-id": (program.session or "").encode()}
    session_hash = find_session_hash(headers, program.tenant, program.program_id)
    return build_stored_id(program.program_id, session_hash) if session_hash else program.program_id


class Session:
    """The gateway gives all requests of a session to one program, until a turn ends it."""

    def __init__(self, session: str) -> None:
        self.root = derive_session_root(session)
        self._ended_count = self._turn_count = 0

    def get_program_id(self) -> str:
        return f"{self.root}{SUCCESSOR_SEPARATOR}{self._ended_count}"

    def end_program(self, program_id: str) -> None:
        self._ended_count += program_id == self.get_program_id()

    def allocate_turn_number(self) -> int:
        self._turn_count += 1
        return self._turn_count


class SessionTurn(ProgramRenamer):
    """A stock client's turn, which its last call ends. Turns that overlap share a program."""

    def __init__(self, program: WorkloadProgram, session: Session) -> None:
        super().__init__()
        self._session = session
        self._last_call_id = program.calls[-1].call_id
        self._call_id_prefix = f"{session.allocate_turn_number()}/"

    def rename_request(self, request: Submit) -> None:
        super().rename_request(request)
        request.is_inferred = request.is_session_alias = True
        request.alias = self._session.root.encode()
        request.ends_program = request.call_id == self._last_call_id
        prefix = self._call_id_prefix
        request.call_id, request.depends_on = prefix + request.call_id, ()
        request.parent = request.parent and prefix + request.parent

    def record_output(self, call: WorkloadCall, text: str) -> None:
        super().record_output(call, text)
        if call.call_id == self._last_call_id:
            self._session.end_program(self._program_ids[call.call_id])

    def _select_program_id(self, call_id: str) -> str:
        return self._session.get_program_id()
