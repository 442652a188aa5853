"""The steps by which one HTTP request submits, looks up and delivers its call."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import partial
from typing import NoReturn

from plas.gateway.context import Gateway
from plas.gateway.errors import convert_error
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.pending import Resubmitter
from plas.gateway.steps import Resume, Step, Steps
from plas.protocol.calls import CallHashes, Error, Submit, Wait
from plas.protocol.sampling import Sampling

_ABSENCE_CODES = ("call_not_found", "program_not_found")


class CallSender(ABC):
    """A step whose request gets the call delivers it. Only an `Error` resumes its generator."""

    has_generated_id = False
    request_hash = b""
    model_name = ""
    wait = Wait.NONE

    def __init__(self, gateway: Gateway, exchange: Exchange, tenant: str, call_id: str) -> None:
        self.gateway = gateway
        self.exchange = exchange
        self.body = exchange.body
        self.tenant = tenant
        self.call_id = call_id

    @abstractmethod
    def identify(self) -> bool:
        """Decode only what a lookup and a response need. Return false if that is invalid."""

    @abstractmethod
    def compute_body_macs(self) -> Steps[list[bytes]]:
        """Return the whole body's `Submit.body_mac` in each fleet version. Raises `HttpError`."""

    @abstractmethod
    def _start_operation(self, request: Submit, on_error: Resubmitter) -> None: ...

    def send(self, request: Submit, can_follow: Callable[[str], bool] | None = None) -> Step:
        """`request` must be a new object, because the last one can still be in an outbox.

        The error `other_program` is the outcome only if `can_follow` accepts its program ID.
        """
        request.wait, request.model_name = self.wait, self.model_name
        request.waits_for_admission = self.wait != Wait.NONE

        def handle_error(resume: Resume, error: Error) -> Callable[[], None] | None:
            if error.code == "other_program" and not (can_follow and can_follow(error.program_id)):
                return None
            return partial(resume, error)

        return lambda resume: self._start_operation(request, partial(handle_error, resume))

    def look_up(self, program_id: str, call_id: str = "") -> Steps[CallHashes | None]:
        """Return what the program, or an inferred program's root, has of the call or `call_id`."""
        lookup = self._build_lookup(program_id, call_id or self.call_id)
        return (yield from self._send_lookup(lookup))

    def _send_lookup(self, lookup: Submit) -> Steps[CallHashes | None]:
        error: Error = yield self.send(lookup)
        if error.stored_call is None and error.code not in _ABSENCE_CODES:
            raise self.convert_error(error)
        return error.stored_call

    def deliver(self, call: CallHashes) -> Steps[NoReturn]:
        """Answer the request with `call`, which it repeats."""
        request = self._build_lookup(call.program_id, self.call_id)
        request.body_hash, request.body_mac = call.body_hash, call.body_mac
        request.request_hash = self.request_hash
        request.is_inferred = False  # The call index can name another model's program.
        raise self.convert_error((yield self.send(request)))

    def convert_error(self, error: Error) -> HttpError:
        return convert_error(error, self.gateway.config.time_scale)

    def build_reuse_error(self) -> HttpError:
        message = f"call {self.call_id!r} was already submitted with another body"
        return HttpError(422, "call_id_reused", message)

    def _build_lookup(self, program_id: str, call_id: str) -> Submit:
        """It has no hashes, so it matches no call and gets the hashes of the stored one."""
        ids = (self.tenant, program_id, call_id)
        return Submit(0, 0, *ids, 0, b"", b"", Sampling(1), is_lookup=True)
