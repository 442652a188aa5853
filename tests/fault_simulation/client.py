"""A client that runs random programs, resends until it is answered, and checks each reply."""

from dataclasses import dataclass, field
from itertools import count

from plas.protocol import calls
from plas.protocol.calls import Wait
from plas.protocol.sampling import Sampling
from plas.protocol.segments import pack_segment
from tests.fault_simulation.nodes import PeerNode

TENANT = "tenant"
FINAL_STATUSES = ("completed", "cancelled", "failed")
RESEND_INTERVAL_S = 1.0


@dataclass
class PlannedCall:
    call_id: str
    parent: str | None
    depends_on: tuple
    new_tokens: int
    output_tokens: int
    wait: Wait
    is_pipelined: bool
    """Submitted once its dependencies are admitted, not once they are final."""
    is_cancelled: bool
    is_admitted: bool = False
    result: calls.Call | None = None


@dataclass
class PlannedProgram:
    program_id: str
    resumes_at: float
    is_deleted_early: bool
    calls: dict = field(default_factory=dict)
    is_deletion_sent: bool = False
    is_deleted: bool = False
    is_finished: bool = False
    reread_ids: set = field(default_factory=set)

    def is_done(self):
        return self.is_deleted or (self.is_finished and len(self.reread_ids) == len(self.calls))


def plan_program(program_id, rng):
    program = PlannedProgram(program_id, rng.uniform(0, 25), rng.random() < 0.1)
    for index in range(rng.randint(1, 7)):
        earlier_ids = list(program.calls)
        parent = rng.choice([None, *earlier_ids, *earlier_ids[-1:] * 3])
        depends_on = {*rng.sample(earlier_ids, min(index, rng.randint(0, 2))), parent} - {None}
        program.calls[f"c{index}"] = PlannedCall(
            f"c{index}",
            parent,
            tuple(sorted(depends_on)),
            rng.choice([10, 700, 5000, 12000]),
            rng.choice([1, 30, 200, 600]),
            rng.choice([Wait.ADMISSION_AND_FINAL, Wait.STREAM]),
            is_pipelined=rng.random() < 0.4,
            is_cancelled=rng.random() < 0.05,
        )
    return program


class ClientNode(PeerNode):
    def __init__(self, cluster, program_count):
        super().__init__("client", cluster.network)
        self.cluster = cluster
        rng = self.network.rng
        self.programs = [plan_program(f"p{index}", rng) for index in range(program_count)]
        self._request_ids = count()
        self._requests = {}
        self._previews = {}
        self.call_later(0.0, self.tick)

    def tick(self):
        self.call_later(RESEND_INTERVAL_S, self.tick)
        for program in self.programs:
            if not program.is_done() and self.network.now >= program.resumes_at:
                self.drive_program(program)

    def handle_owner_change(self):
        pass  # The next tick resends.

    def drive_program(self, program):
        rng = self.network.rng
        is_admitted = any(call.is_admitted for call in program.calls.values())
        if is_admitted:
            self.send_request(program, calls.GetProgram)
            self.send_request(program, calls.GetResults, rng.randint(0, 7), 3, True)
            if program.is_deleted_early and rng.random() < 0.3:
                program.is_deletion_sent = True
                self.send_request(program, calls.DeleteProgram)
        if all(call.result for call in program.calls.values()) and not program.is_finished:
            self.send_request(program, calls.FinishProgram)
        for call in program.calls.values():
            dependencies = [program.calls[call_id] for call_id in call.depends_on]
            if call.is_admitted and call.is_cancelled and not call.result:
                self.send_request(program, calls.CancelCall, call.call_id)
            elif call.is_admitted and rng.random() < 0.5:
                self.send_request(program, calls.GetCall, call.call_id, rng.choice(list(Wait)))
            elif all(d.is_admitted if call.is_pipelined else d.result for d in dependencies):
                self.submit_call(program, call)
        if rng.random() < 0.05:
            program.resumes_at = self.network.now + 5  # Long enough to go idle.

    def submit_call(self, program, call):
        body_hash = int(program.program_id[1:]) * 100 + int(call.call_id[1:])
        segment = pack_segment(body_hash, call.new_tokens)
        sampling = Sampling(4096, call.output_tokens)
        fields = (
            call.call_id,
            body_hash,
            segment,
            f"{program.program_id} {call.call_id}".encode(),
            sampling,
            call.wait,
        )
        self.send_request(program, calls.Submit, *fields, call.parent, call.depends_on)

    def send_request(self, program, request_type, *fields):
        """Some requests go to a former owner, whose replies must be just as right."""
        request = request_type(next(self._request_ids), 0, TENANT, program.program_id, *fields)
        final_ids = {call.call_id for call in program.calls.values() if call.result}
        work_us = self.cluster.get_work_us(program.program_id)
        self._requests[request.request_id] = (program, request, work_us, final_ids)
        self.route_request(request)

    def route_request(self, request):
        if self.network.rng.random() < 0.2:
            self.network.send(self, self.network.rng.choice(self.cluster.schedulers), request)
        else:
            self.send(request)

    def handle_message(self, source, reply):
        program, request, work_us, final_ids = self._requests[reply.request_id]
        if isinstance(reply, calls.Error):
            self.check_error(program, request, reply)
        elif isinstance(reply, calls.TextDelta):
            self._previews.setdefault(reply.request_id, []).append(reply)
        elif isinstance(reply, calls.Admitted):
            program.calls[reply.call_id].is_admitted = True
            assert reply.call_id not in final_ids, "P1: a final call became open"
        elif isinstance(reply, calls.CallState):
            program.calls[reply.call.call_id].is_admitted = True
            if reply.call.status not in FINAL_STATUSES:
                assert reply.call.call_id not in final_ids, "P1: a final call became open"
                return
            self.check_result(program, reply.call)
            self.check_previews(reply)
            if program.is_finished:
                program.reread_ids.add(reply.call.call_id)
        elif isinstance(reply, calls.Results):
            for offset, result in enumerate(reply.calls, 1):
                assert result.sequence == request.after_sequence + offset, "P2: a gap in results"
                self.check_result(program, result)
        elif reply.status == "deleted":
            program.is_deleted = True
        else:
            assert reply.service_us >= work_us, "P3: a read showed less service than work"
            program.is_finished |= reply.status == "finished"

    def check_error(self, program, request, error):
        if error.code == "program_deleted":
            assert program.is_deletion_sent
            program.is_deleted = True
        else:
            assert error.code == "program_rejected", f"P4: {error} for {request}"
            assert isinstance(request, calls.Submit)

    def check_result(self, program, result):
        call = program.calls[result.call_id]
        assert call.result in (None, result), "P1: a result changed"
        call.is_admitted, call.result = True, result
        if result.status == "completed":
            assert result.output_tokens == call.output_tokens == len(result.text) // 4

    def check_previews(self, reply):
        """One owner never contradicts its own preview. Across owners the gateway compares."""
        if len(self.cluster.shards) == 1:
            for delta in self._previews.pop(reply.request_id, []):
                assert reply.call.text.startswith(delta.text, delta.offset), "contradicted preview"
