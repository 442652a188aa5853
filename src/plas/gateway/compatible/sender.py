"""Identifies the call of a request of a compatible API, and starts the operations for it."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from math import inf
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from plas.gateway.call_sender import CallSender
from plas.gateway.compatible.delivery import Completion, ParentRead, StreamedCompletion
from plas.gateway.compatible.models import DEFAULT_MODEL
from plas.gateway.compatible.programs import find_session, find_session_hash
from plas.gateway.compatible.prompt_pages import PromptPages, estimate_copy_cost
from plas.gateway.compatible.requests import (
    Api,
    CompletionRequest,
    MissingInputError,
    RequestDecoder,
    RequestIdentity,
)
from plas.gateway.compatible.volatility import RetainedBody, can_keep_body
from plas.gateway.context import Gateway
from plas.gateway.fallback_roots import OUTAGE_TIMEOUT_S, Location, list_fallback_roots
from plas.gateway.http.exchange import Exchange, HttpError, convert_exception
from plas.gateway.identifiers import (
    CALL_ID_HEADERS,
    PROGRAM_ID_HEADERS,
    PROXY_REQUEST_ID_HEADER,
    find_header_id,
    generate_call_id,
)
from plas.gateway.large_bodies import (
    MAX_INLINE_BYTES,
    MAX_UNQUEUED_COPY_BYTES,
    is_too_dense,
    measure_buffered_copy,
    reserve_copy,
    translate_in_thread,
    wait_for_copy_budget,
)
from plas.gateway.pending import Resubmitter
from plas.gateway.prompts import PromptEncoder, encode_whole_prompt
from plas.gateway.steps import Resume, Steps
from plas.protocol import calls
from plas.protocol.call_keys import (
    CANONICAL_KEY_VERSION,
    compute_call_digest,
    compute_model_digest,
    get_root,
    is_generated_call_id,
)
from plas.protocol.calls import GetCall, Submit, Wait
from plas.protocol.routing import SUCCESSOR_SEPARATOR

OUTAGE_CHECK_INTERVAL_S = 0.5

T = TypeVar("T")


def get_root_version(gateway: Gateway) -> int:
    return min(gateway.owners.slot_map.get_fleet_version(), CANONICAL_KEY_VERSION)


class CompletionSender(CallSender):
    identity: RequestIdentity
    """`set_identity` sets this and the next attribute."""
    is_inferred: bool
    optional_location: Location | None = None
    """While set, a request gets `program_not_found` if this shard is out before it has answered."""
    copied_bytes = 0
    """The part of `gateway.buffered_bytes` that a copy of the parent's conversation takes."""

    def __init__(self, gateway: Gateway, exchange: Exchange, api: Api) -> None:
        tenant, headers = gateway.authenticator.get_tenant(exchange), exchange.headers
        self.headers = headers
        self.explicit_program_id = find_header_id(headers, PROGRAM_ID_HEADERS)
        self.session = None if self.explicit_program_id else find_session(headers)
        self.api = api
        self.root_version = get_root_version(gateway)
        self.decode = api.create_decoder(gateway, exchange)
        if call_id := find_header_id(headers, CALL_ID_HEADERS):
            self.request_hash = gateway.prompts.hash.hash_request(exchange.path, exchange.body)
        else:
            self.has_generated_id = True
            call_id = generate_call_id(headers.get(PROXY_REQUEST_ID_HEADER))
        super().__init__(gateway, exchange, tenant, call_id)

    def identify(self) -> bool:
        try:
            self.set_identity(self.api.identify(self.body, partial(is_too_dense, self.gateway)))
        except HttpError:
            return False
        return True

    def set_identity(self, identity: RequestIdentity) -> None:
        inherits_model = identity.parent is not None and identity.model == DEFAULT_MODEL
        self.identity, self.model_name = identity, "" if inherits_model else identity.model
        self.wait = Wait.STREAM if identity.is_streaming else Wait.ADMISSION_AND_FINAL
        self.is_inferred = identity.renderer.is_inferred = self.explicit_program_id is None and (
            identity.parent is None or identity.parent.is_inferred
        )

    def compute_call_digest(self) -> bytes:
        return compute_call_digest(self.call_id, self.identity.prompt_cache_key)

    def mark_inferred(self, submit: Submit) -> None:
        """Set the fields by which a shard finds the call of `submit` in any program of its root."""
        submit.is_inferred, submit.is_session_alias = True, self.session is not None
        if self.identity.prompt_cache_key is not None:
            submit.call_digest = self.compute_call_digest()

    def look_up_in_model(self, program_id: str, model: str) -> Steps[calls.CallHashes | None]:
        """Like `look_up`, but prefer the call that a migration has indexed for `model`."""
        lookup = self._build_lookup(program_id, self.call_id)
        lookup.call_digest = compute_model_digest(self.compute_call_digest(), model)
        return (yield from self._send_lookup(lookup))

    def is_fork(self) -> bool:
        """Return whether the request's headers put it outside the program of its parent."""
        parent = self.identity.parent
        if parent is not None and self.explicit_program_id not in (None, parent.program_id):
            return True
        return bool(self.find_fork_root())

    def find_fork_root(self) -> str | None:
        """Return the request's session if it has other call IDs than the program of its parent."""
        parent, session = self.identity.parent, self.session
        if not (parent and parent.is_inferred and session):
            return None
        if is_generated_call_id(self.call_id):  # This also holds for a resubmission with that ID.
            return None
        # Before fleet version 6, which marks it, a diverted parent was copied too.
        if parent.is_diverted and self.is_diverted_program(parent.program_id):
            return None
        return None if session.root == get_root(parent.program_id) else session.root

    def is_diverted_program(self, program_id: str) -> bool:
        """Return whether `program_id` has a fallback root of the request's session."""
        root, slot_map = get_root(program_id), self.gateway.owners.slot_map
        if self.session is None or root == self.session.root:
            return False
        return root in list_fallback_roots(slot_map, self.tenant, self.session.root)

    def translate(
        self,
        decode: RequestDecoder,
        data: bytes,
        history: memoryview | None = None,
        is_whole: bool = False,
    ) -> Steps[CompletionRequest]:
        """Decode `data`, after reading the stored items that it refers to."""
        while True:
            try:
                arguments = self.gateway.prompts, data, history, is_whole
                return (yield from self.run_translation(len(data), decode, *arguments))
            except MissingInputError as error:
                load_input = partial(self.start_task, error.load_input)
            if load_error := (yield load_input):
                raise load_error

    def run_translation(
        self, size_bytes: int, translate: Callable[..., T], *arguments: object
    ) -> Steps[T]:
        """Call `translate`, whose time grows with `size_bytes`, without a stall of the gateway."""
        if size_bytes <= MAX_INLINE_BYTES:
            return translate(*arguments)
        results: list[T] = []
        errors: list[Exception] = []

        def store_outcome() -> None:
            try:
                results.append(translate(*arguments))
            except Exception as error:
                errors.append(error)

        run = partial(translate_in_thread, self.gateway, self.exchange, size_bytes, store_outcome)
        yield partial(self._start_wait, run)
        if errors:
            raise errors.pop()  # In the list, it would form a cycle that holds the body.
        return results.pop()

    def compute_body_macs(self) -> Steps[list[bytes]]:
        request = yield from self.translate(self.decode, self.body)
        body_macs, is_fork = [], self.is_fork()
        for hashes_ignored_fields in {False, request.call.has_ignored_fields()}:
            call = replace(request.call, hashes_ignored_fields=hashes_ignored_fields)
            submit = self.gateway.prompts.hash_call(self.tenant, call, True)
            body_macs.append(request.bind_body_mac(submit.body_mac, is_fork))
        return body_macs

    def deliver(self, call: calls.CallHashes) -> Steps[NoReturn]:
        """The IDs in the response are those that the call's first request has got."""
        renderer = self.identity.renderer
        renderer.tags_named_ids = call.request_hash is not None
        if call.digest is not None:
            renderer.is_inferred = bool(call.digest)
        return super().deliver(call)

    def read_parent_prompt(self, program_id: str) -> Steps[calls.Prompt | calls.Error]:
        """Wait until the parent is final, and read its text for a call of `program_id`."""
        parent = self.identity.parent
        assert parent is not None

        def start_read(read: calls.Request, resume: Resume) -> None:
            operation = ParentRead(self.gateway, self.exchange, self.identity.renderer)
            operation.on_reply, operation.is_streaming = resume, self.identity.is_streaming
            operation.child_ids = ("" if self.is_inferred else program_id, self.call_id)
            self._start(operation, read, lambda error: partial(resume, error))
            if not self.has_generated_id:  # The call outlives its client.
                self.exchange.on_disconnect = None

        ids = (self.tenant, parent.program_id, parent.call_id)
        name = self.gateway.owners.slot_map.model_table.get_model_name(parent.model_index)
        state = yield partial(
            start_read, GetCall(0, 0, *ids, Wait.ADMISSION_AND_FINAL, model_name=name)
        )
        if isinstance(state, calls.Error):
            return state
        pages = PromptPages(*ids, name)
        while pages.next_request is not None:
            page: calls.Prompt | calls.Error = yield partial(start_read, pages.next_request)
            if isinstance(page, calls.Error):
                return page
            pages.add_page(page)
            self.copied_bytes = measure_buffered_copy(self.gateway, pages.text_bytes)
            delay_s = reserve_copy(self.gateway, self.exchange, page.text_bytes)
            if delay_s:
                yield partial(self._start_wait, partial(asyncio.sleep, delay_s))
        return pages.join_pages()

    def translate_copy(self, prompt: calls.Prompt, translate: Callable[[], T]) -> Steps[T]:
        """Call `translate` for the result of `read_parent_prompt`."""
        cost_bytes = len(self.body) + estimate_copy_cost(prompt)
        if cost_bytes > MAX_UNQUEUED_COPY_BYTES:
            wait = partial(wait_for_copy_budget, self.gateway, self.exchange, cost_bytes)
            if error := (yield partial(self._start_wait, wait)):
                raise error
        return (yield from self.run_translation(cost_bytes, translate))

    def _start_wait(self, wait: Callable[[], Awaitable[None]], resume: Resume) -> None:
        def resume_stream(outcome: object) -> None:
            try:
                resume(outcome)
            except HttpError as error:
                if not self.exchange.status:
                    raise
                # The wait for its parent has started the stream.
                self.exchange.end_stream(self.identity.renderer.render_stream_error(error))

        self.start_task(wait, resume_stream)
        if not self.has_generated_id:  # The call outlives its client.
            self.exchange.on_disconnect = None

    def start_task(self, wait: Callable[[], Awaitable[None]], resume: Resume) -> None:
        """The outcome of this step is the `HttpError` that `wait` raises, or None."""

        async def wait_and_resume() -> None:
            try:
                await wait()
            except HttpError as error:
                resume(error)
            else:
                resume(None)

        self.gateway.router.start_task(self.exchange, wait_and_resume())

    def _build_lookup(self, program_id: str, call_id: str) -> Submit:
        lookup = super()._build_lookup(program_id, call_id)
        if self.is_inferred:
            self.mark_inferred(lookup)
            lookup.root_version = self.root_version
        return lookup

    def _start_operation(self, request: Submit, on_error: Resubmitter) -> None:
        gateway, exchange, renderer = self.gateway, self.exchange, self.identity.renderer
        if request.is_volatile:
            buffer_share = gateway.owners.capacity.get_retained_share()
            if not can_keep_body(buffer_share, request.program_id):
                request.is_volatile = False
                request.content = gateway.prompts.compress_content(request.content)
        if request.is_diverted and self.session and self.root_version >= CANONICAL_KEY_VERSION:
            request.response_id = renderer.encode_stored_id(is_diverted=True)
        sampling = request.sampling
        sampling.request_id, sampling.traceparent = exchange.request_id, exchange.traceparent
        exchange.model = request.model_name
        sampling.is_streamed = self.identity.is_streaming
        sampling.shortens_tool_call_ids = (
            request.is_inferred and SUCCESSOR_SEPARATOR in request.program_id
        )
        if self.identity.is_streaming:
            exchange.check_stream_support()
        renderer.slot_maps = gateway.owners.slot_maps
        operation_type = StreamedCompletion if self.identity.is_streaming else Completion
        translate = partial(_encode_whole_prompt, gateway.prompts, self.decode)
        body = RetainedBody(self.body, sampling, translate)
        operation = operation_type(gateway, exchange, renderer, body, self.has_generated_id)
        self._start(operation, request, on_error)

    def _start(
        self,
        operation: Completion,
        request: calls.Request,
        on_error: Resubmitter,
    ) -> None:
        owners, session_hash = self.gateway.owners, ""
        if not self.is_inferred:
            session_hash = find_session_hash(self.headers, self.tenant, request.program_id)
        if session_hash and self.identity.parent and type(request) is Submit:
            # A lookup, and a copy of the parent's prompt, do not name the parent themselves.
            request = replace(request, requires_program=True)
        cell = owners.locate(request)
        buffered_bytes = max(len(self.body), self.copied_bytes)
        owners.start(operation, cell, request, inf, buffered_bytes, on_error, session_hash)
        self.exchange.on_disconnect = operation.handle_disconnect
        if self.optional_location is not None:
            self._check_outage(operation, self.optional_location)

    def _check_outage(self, operation: Completion, location: Location) -> None:
        """Repeat until the shard of `location` has answered `operation`, or is out."""
        if operation.resubmit is None or operation not in operation.queue.operations:
            return
        if not location.is_lost_for(OUTAGE_TIMEOUT_S):
            check_again = partial(self._check_outage, operation, location)
            self.gateway.timers.add(check_again, OUTAGE_CHECK_INTERVAL_S)
        elif resume := operation.resubmit(calls.Error(0, "program_not_found", "")):
            self.gateway.owners.cancel(operation)
            try:
                resume()
            except Exception as error:
                operation.handle_error(convert_exception(error, "Submit"))


def _encode_whole_prompt(prompts: PromptEncoder, decode: RequestDecoder, body: bytes) -> bytes:
    return encode_whole_prompt(decode(prompts, body, None, True).call)
