"""Submits the call of a request of a compatible API, in the form that its shard can accept."""

import time
from collections.abc import Callable, Sequence
from functools import partial
from hashlib import sha256
from math import inf
from typing import Any

import msgspec

from plas.gateway.compatible.delivery import Completion, ParentRead, StreamedCompletion
from plas.gateway.compatible.earlier_lookups import (
    NEW_CALL,
    check_parent_release,
    compare_parent_tools,
    list_other_roots,
    look_up_earlier_translation,
    look_up_in_parent_program,
)
from plas.gateway.compatible.earlier_translations import restrict_body_mac
from plas.gateway.compatible.history import (
    MIN_BODY_BYTES,
    HistorySearch,
    cut_history,
)
from plas.gateway.compatible.programs import (
    Session,
    build_reply_alias,
    build_successor_id,
    derive_root,
    find_session,
)
from plas.gateway.compatible.rendering import Renderer
from plas.gateway.compatible.requests import (
    TRANSLATION_VERSION,
    CompletionRequest,
    MissingInputError,
    Parent,
    RequestDecoder,
)
from plas.gateway.compatible.volatility import can_keep_body
from plas.gateway.context import Gateway
from plas.gateway.errors import build_request_error, convert_error
from plas.gateway.hashing import KEY_BYTES, KEY_ID_BYTES, EncodedMessage, bind_body_mac
from plas.gateway.http.exchange import Exchange, HttpError, build_body_size_error
from plas.gateway.identifiers import (
    CALL_ID_HEADERS,
    PROGRAM_ID_HEADERS,
    bind_call_id,
    find_bound_root,
    find_header_id,
    generate_call_id,
    is_generated_call_id,
    is_sdk_retry,
)
from plas.gateway.model_routes import ROUTE_ERROR_CODES
from plas.gateway.pending import Resubmitter
from plas.gateway.prompts import CallInput, PromptEncoder
from plas.gateway.tool_call_ids import decode_program_tag, find_program_tag
from plas.protocol import calls
from plas.protocol.call_keys import compute_call_digest, get_root
from plas.protocol.calls import Submit, Wait
from plas.protocol.models import RouteMode, RouteObstacle, RouteStep

FULL_PROGRAM_RETRY_AFTER_S = 1.0

_STREAM, _ADMISSION_AND_FINAL = Wait.STREAM, Wait.ADMISSION_AND_FINAL
_SUCCESSOR_CAUSES = (
    "program_finished",
    "program_too_large",
    "too_many_pending_calls",
)
_PROMPT_FIELDS = ("parent", "base_key", "prompt_key", "segments", "content", "sampling")
"""The fields of a `Submit` that depend on the form of its prompt."""
_HASH_FIELDS = ("body_hash", "body_mac")


def submit_request(
    gateway: Gateway, exchange: Exchange, search: HistorySearch, decode: RequestDecoder
) -> None:
    tenant = gateway.authenticator.get_tenant(exchange)
    data, headers = exchange.body, exchange.headers
    program_id = find_header_id(headers, PROGRAM_ID_HEADERS)
    call_id = find_header_id(headers, CALL_ID_HEADERS)
    session = None if program_id else find_session(headers)
    submission = Submission(
        gateway, exchange, headers, data, search, decode, tenant, program_id, session
    )
    submission.call_id = call_id or generate_call_id()
    if call_id is None:
        submission.has_generated_id, submission.is_retry = True, is_sdk_retry(headers)
    if len(data) > (limit_bytes := gateway.config.limits.body_bytes):
        submission.rejection = build_body_size_error(limit_bytes)
        if call_id is None:
            raise submission.rejection
    submission.run_decoding_step(submission.decode_and_start)


class Submission(msgspec.Struct):
    """What is kept until the call is admitted. A fallback decodes the body again."""

    gateway: Gateway
    exchange: Exchange
    headers: dict[bytes, bytes]
    body: bytes
    search: HistorySearch
    decode: RequestDecoder
    tenant: str
    explicit_program_id: str | None
    session: Session | None
    call_id: str = ""
    has_generated_id: bool = False
    is_retry: bool = False
    route_step: RouteStep | None = None
    ignores_tag: bool = False
    """Set once text that resembles a program tag has named no program."""
    rejection: HttpError | None = None
    """If set, nothing is admitted, and this is the answer unless the request repeats a call."""
    translation_version: int = TRANSLATION_VERSION
    earlier_body: bytes = b""
    """`body` as rewritten for an earlier `translation_version`."""
    has_tried_other_secret: bool = False
    has_tried_source: bool = False
    has_tried_parent_program: bool = False
    # `start` sets these.
    model: str = ""
    parent: Parent | None = None
    prompt_cache_key: str | None = None
    call_digest: bytes = b""
    after_lookup: Callable[[], None] | None = None
    """Submits the call if a `Submit.is_lookup` does not find it."""
    renderer: Renderer = None  # type: ignore[assignment]
    submit: Submit = None  # type: ignore[assignment]

    def run_decoding_step(self, step: Callable[[], None]) -> None:
        """Run `step`, and again whenever it has lacked input that has now been read."""
        try:
            step()
        except MissingInputError as error:
            self.gateway.router.start_task(self.exchange, self._load_and_repeat(error, step))
        except HttpError as error:
            if error.status != 400 or self.has_generated_id:
                raise
            look_up_earlier_translation(self, error)

    async def _load_and_repeat(self, error: MissingInputError, step: Callable[[], None]) -> None:
        await error.load_input()
        self.run_decoding_step(step)

    def decode_and_start(self) -> None:
        data, prompts = self.body, self.gateway.prompts
        if self.earlier_body:
            request = self.decode(prompts, self.earlier_body, None, False, self.translation_version)
            if self.renderer:  # It echoes the client's fields.
                self.renderer.adopt_translation(request.renderer)
                request.renderer = self.renderer
            self.start(request, self.earlier_body)
            return
        # A reply alias includes the input that precedes the last output.
        output_count = 1 if self.explicit_program_id or self.session else 2
        if len(data) >= MIN_BODY_BYTES and (parts := cut_history(data, self.search, output_count)):
            history, remaining_data = parts
            try:
                self.start(self.decode(prompts, remaining_data, history, False), remaining_data)
            except HttpError:
                pass  # It can result from a wrong guess, so only the whole body's is reported.
            else:
                return
        request = self.decode(prompts, data, None, False)
        try:
            self.start(request, data)
        except HttpError as error:
            raise request.renderer.translate_error(error) from None

    def start(self, request: CompletionRequest, data: bytes, is_whole: bool = False) -> None:
        """`data` is the body, or the part of it that the key of the prompt does not cover."""
        prompts, parent, program_id = self.gateway.prompts, request.parent, self.explicit_program_id
        submit = prompts.build_submit(
            self.tenant, program_id or "", self.call_id, request.call, not (parent or is_whole)
        )
        submit.wait = _STREAM if request.is_streaming else _ADMISSION_AND_FINAL
        submit.created_unix_s = int(time.time())
        if request.rejection is not None and self.has_generated_id:
            raise request.rejection
        self.rejection, self.after_lookup = self.rejection or request.rejection, None
        submit.is_lookup = self.rejection is not None
        submit.body_mac = restrict_body_mac(submit.body_mac, self.translation_version)
        self.submit, self.renderer = submit, request.renderer
        self.parent, self.model = parent, request.model
        routes = self.gateway.owners.model_routes
        step = self.route_step or routes.select_first_step(
            self.model, self._get_min_mode(request), is_explicit=program_id is not None
        )
        submit.route_step = step
        self.renderer.model_index = step.model_index if step else 0
        if program_id is None:
            self.prompt_cache_key = request.prompt_cache_key
            self.call_digest = compute_call_digest(self.call_id, request.prompt_cache_key)
            submit.call_digest = b"" if request.prompt_cache_key is None else self.call_digest
        if self.has_generated_id:
            scope = f"{self.tenant}\n{program_id or (self.session and self.session.root)}".encode()
            submit.retry_key = prompts.hash.compute_digest(data, submit.body_mac + scope)
            submit.is_retry, submit.is_first_send = self.is_retry, True
            submit.is_volatile = not request.requires_stored_text
        if parent is not None:
            self._submit_to_parent(parent, request.call)
        elif program_id is None:
            self._submit_to_inferred_program(request)
        else:
            self._send_submit()

    def _get_min_mode(self, request: CompletionRequest) -> RouteMode:
        """Return the mode below which no model can have the call, or a program that it extends."""
        if not self.has_generated_id or self.is_retry:
            return RouteMode.JOIN
        if self.explicit_program_id or self.session or request.parent or request.call.last_output:
            return RouteMode.CONTINUE
        return RouteMode.CREATE

    def _submit_to_inferred_program(self, request: CompletionRequest) -> None:
        submit, session = self.submit, self.session
        self._mark_inferred(request.call)
        output = request.call.last_output
        tag = find_program_tag(output) if output and not self.ignores_tag else ""
        is_quoted = bool(tag and output and not output.tool_calls)
        if session or tag:
            submit.program_id = decode_program_tag(tag, session.root if session else None)
            # A tag has no checksum, so prose can look like one. A session's root is a checksum.
            submit.requires_program = is_quoted and not session
        else:
            messages, stop = request.extract_outline(), request.call.parameters.stop
            root = self.select_root(request.translate_unresolved_opening() or messages)
            submit.program_id = build_successor_id(root, self.call_digest)
            submit.alias = build_reply_alias(messages, stop) if submit.base_key else b""
        if self.has_generated_id or (tag and not is_quoted):
            self._send_submit()
            return
        self._look_up_roots(list_other_roots(self, request), submit)

    def select_root(self, messages: Sequence[EncodedMessage]) -> str:
        """Return the root of a call that has neither a session nor a program tag."""
        return find_bound_root(self.call_id) or derive_root(self.tenant, messages)

    def _look_up_roots(self, roots: list[str], submit: Submit) -> None:
        """Deliver the call if one of `roots` has it, and otherwise send `submit`."""
        if roots:
            self._look_up_call(roots[0], partial(self._look_up_roots, roots[1:], submit))
        elif submit is self.submit:
            self._send_submit()
        else:
            self._send_instead(submit)

    def _look_up_call(self, program_id: str, after_lookup: Callable[[], None]) -> None:
        """Deliver the call if it has been admitted, and otherwise run `after_lookup`."""
        self.after_lookup = after_lookup
        self.resubmit(program_id=program_id, is_lookup=True, alias=b"")

    def _submit_to_parent(self, parent: Parent, call: CallInput) -> None:
        if self.explicit_program_id not in (None, parent.program_id):
            raise build_request_error(
                f"`previous_response_id` belongs to program {parent.program_id!r}, "
                f"but a header names program {self.explicit_program_id!r}"
            )
        fork_root = self._find_fork_root(parent)
        self.submit.program_id = fork_root or parent.program_id
        if parent.is_inferred and self.explicit_program_id is None:
            self._mark_inferred(call)
        submit = self.submit
        if self.translation_version > 3:  # The parent's call ID is unique only in its program.
            submit.body_mac = bind_body_mac(
                submit.body_mac, parent.program_id, binds_keyed_hash=bool(fork_root)
            )
        if parent.new_instructions and self.translation_version > 1:
            mac, end = submit.body_mac, KEY_ID_BYTES + KEY_BYTES
            digest = sha256(mac[:end] + parent.new_instructions.encode()).digest()
            submit.body_mac = mac[:KEY_ID_BYTES] + digest[:KEY_BYTES] + mac[end:]
        elif parent.model_index == self.renderer.model_index and not fork_root:
            self._send_submit()
            return
        # A result can outlive the text of its parent, which only an admission therefore reads.
        step = submit.route_step
        if step and (
            step.mode == RouteMode.JOIN or step.obstacle == RouteObstacle.CALL_POSSIBLY_DELETED
        ):
            send = partial(self._send_instead, submit)
        elif fork_root and not self.has_tried_parent_program:
            send = partial(look_up_in_parent_program, self)
        else:
            send = partial(self._submit_copy, parent, submit)
        if self.has_generated_id:
            send()
        elif self.rejection is not None:
            self._send_submit()
        else:
            self._look_up_call(submit.program_id, send)

    def _find_fork_root(self, parent: Parent) -> str | None:
        """Return the request's session if it has other call IDs than the program of `parent`."""
        if self.earlier_body or not (self.session and parent.is_inferred):
            return None
        if is_generated_call_id(self.call_id):  # This also holds for a resubmission with that ID.
            return None
        return None if self.session.root == get_root(parent.program_id) else self.session.root

    def _mark_inferred(self, call: CallInput) -> None:
        submit, session = self.submit, self.session
        submit.is_inferred = self.renderer.is_inferred = True
        submit.ends_program = call.offers_tools()
        if session is not None:
            submit.alias, submit.is_session_alias = session.root.encode(), True
            submit.ends_program &= not session.is_subagent

    def _send_submit(self) -> None:
        if self.submit.is_volatile:
            owners = self.gateway.owners
            buffer_share = owners.buffered_bytes / owners.settings.buffered_bytes
            self.submit.is_volatile = can_keep_body(buffer_share, self.submit.program_id)
        operation_type = StreamedCompletion if self.submit.wait is _STREAM else Completion
        encode_prompt = partial(_encode_whole_prompt, self.gateway.prompts, self.decode, self.body)
        operation = operation_type(
            self.gateway, self.exchange, self.renderer, encode_prompt, self.has_generated_id
        )
        sampling, exchange = self.submit.sampling, self.exchange
        sampling.request_id, sampling.traceparent = exchange.request_id, exchange.traceparent
        sampling.is_streamed = self.submit.wait is _STREAM
        self._start_operation(
            operation, self.submit, self.renderer.model_index, self._choose_fallback
        )

    def _start_operation(
        self,
        operation: Completion,
        request: calls.Request,
        model_index: int,
        on_error: Resubmitter | None,
    ) -> None:
        owners = self.gateway.owners
        cell = owners.locate(request, model_index)
        owners.start(operation, cell, request, inf, len(self.body), on_error)
        self.exchange.on_disconnect = operation.handle_disconnect

    def _choose_fallback(self, error: calls.Error) -> Callable[[], None] | None:
        submit, parent, code = self.submit, self.parent, error.code
        if code == "call_not_found" and (after_lookup := self.after_lookup):
            self.after_lookup = None
            return after_lookup
        if self.rejection is not None and code in ("call_not_found", "other_model"):
            if self.gateway.owners.model_routes.is_last_step(submit.route_step, error.obstacle):
                return partial(look_up_earlier_translation, self, self.rejection)
            code = "other_model"
        if code == "program_deleted" and parent and self.rejection is NEW_CALL:
            deleted_error = convert_error(error, self.gateway.config.time_scale)
            return partial(check_parent_release, self, parent, deleted_error)
        if code in ROUTE_ERROR_CODES:
            routes, self.has_tried_source = self.gateway.owners.model_routes, False
            self.route_step = routes.select_next_step(
                self.model, submit.route_step, code, error.obstacle
            )
            return partial(self.run_decoding_step, self.decode_and_start)
        if code == "program_not_found" and submit.requires_program:
            self.ignores_tag, self.route_step = True, None
            return partial(self.run_decoding_step, self.decode_and_start)
        # A wrong base also changes `body_hash`, so a resubmission can look like a reused ID.
        if code in ("base_unknown", "call_id_reused") and submit.base_key and not self.earlier_body:
            return partial(self.run_decoding_step, self._submit_whole_prompt)
        if code == "call_id_reused":
            self.rejection = self.rejection or convert_error(error, self.gateway.config.time_scale)
            self.after_lookup = None
            if parent and not (self.has_tried_other_secret or self._find_fork_root(parent)):
                compare_tools = partial(compare_parent_tools, self, parent, self.rejection)
                return partial(self.run_decoding_step, compare_tools)
            return partial(look_up_earlier_translation, self, self.rejection)
        if code == "other_program" and get_root(error.program_id) != get_root(submit.program_id):
            return partial(self._continue_program, error.program_id)
        successor_id = build_successor_id(submit.program_id, self.call_digest)
        if code == "other_program":  # The alias names a program that a resize cannot move yet.
            if submit.is_lookup or self.has_tried_source or submit.program_id != successor_id:
                return None
            self.has_tried_source = True
            return partial(self.resubmit, program_id=error.program_id, is_first_send=False)
        if not submit.is_inferred or submit.program_id == successor_id:
            return None
        if code == "too_many_pending_calls" and not self.has_generated_id:
            return _reject_call_of_full_program
        if code not in _SUCCESSOR_CAUSES:
            return None
        successor = msgspec.structs.replace(submit, program_id=successor_id, requires_program=False)
        if parent is not None and submit.parent is not None:
            return partial(self._submit_copy, parent, successor)
        return partial(self._send_instead, successor)

    def _continue_program(self, program_id: str) -> None:
        """Submit the call under another root, and name that root in its ID for a resubmission."""
        self.call_id = call_id = bind_call_id(self.call_id, get_root(program_id))
        self.call_digest = digest = compute_call_digest(call_id, self.prompt_cache_key)
        self.resubmit(program_id=program_id, call_id=call_id, call_digest=digest)

    def resubmit(self, **changes: Any) -> None:
        self._send_instead(self.submit, **changes)

    def _send_instead(self, submit: Submit, **changes: Any) -> None:
        # The previous message can still be in the outbox of a connection.
        self.submit = msgspec.structs.replace(submit, request_id=0, **changes)
        self._send_submit()

    def _submit_whole_prompt(self) -> None:
        decode_whole = partial(self.decode, self.gateway.prompts, self.body, None, True)
        request = decode_whole()
        if request.rejection is not None and not self.submit.is_lookup:
            raise request.rejection
        whole = self.build_whole_submit(request.call)
        if whole.prompt_key == self.submit.prompt_key:
            self._send_with_fields(self.submit, whole, _PROMPT_FIELDS + _HASH_FIELDS)
        else:  # The guessed history has covered other fields of the body, such as `stream`.
            self.route_step = None
            self.start(decode_whole(), self.body, is_whole=True)

    def _submit_copy(self, parent: Parent, submit: Submit) -> None:
        """Wait until the parent is final, read its text, and send `submit` with the whole prompt.

        The call keeps its hashes, so a resubmission matches it without reading that text again.
        """

        def send_copy(prompt: calls.Prompt) -> None:
            whole = self.build_whole_submit(parent.copy_prompt(prompt.parts))
            self._send_with_fields(submit, whole, _PROMPT_FIELDS)

        self.read_parent_prompt(parent, submit, send_copy)

    def read_parent_prompt(
        self,
        parent: Parent,
        submit: Submit,
        on_prompt: Callable[[calls.Prompt], None],
        on_error: Resubmitter | None = None,
    ) -> None:
        def start_read(read: calls.Request, on_reply: Callable[[Any], None]) -> None:
            operation = ParentRead(self.gateway, self.exchange, self.renderer)
            operation.child, operation.on_reply = submit, on_reply
            self._start_operation(operation, read, parent.model_index, on_error)
            if not (self.has_generated_id or self.rejection):  # The call outlives its client.
                self.exchange.on_disconnect = None

        if not 0 <= parent.model_index < len(self.gateway.owners.slot_map.model_table.models):
            self.gateway.check_model_table()
            raise HttpError(400, "previous_response_not_found", "its model is not in the fleet")
        ids = (self.tenant, parent.program_id, parent.call_id)
        start_read(
            calls.GetCall(0, 0, *ids, _ADMISSION_AND_FINAL),
            lambda _state: start_read(calls.GetPrompt(0, 0, *ids), on_prompt),
        )

    def build_whole_submit(self, call: CallInput) -> Submit:
        return self.gateway.prompts.build_submit(self.tenant, "", self.call_id, call, False)

    def _send_with_fields(self, submit: Submit, whole: Submit, fields: tuple[str, ...]) -> None:
        self._send_instead(submit, **{name: getattr(whole, name) for name in fields})


def _encode_whole_prompt(prompts: PromptEncoder, decode: RequestDecoder, body: bytes) -> bytes:
    return prompts.build_submit("", "", "", decode(prompts, body, None, True).call, False).content


def _reject_call_of_full_program() -> None:
    """A successor could run the call twice, because the program may accept a resubmission."""
    message = "the program is at its limit of unfinished calls; resubmit the same call ID"
    raise HttpError(503, "too_many_pending_calls", message, FULL_PROGRAM_RETRY_AFTER_S)
