"""The sequence of a request of a compatible API: identify, look up, translate, submit.

A `Submit` is also the lookup of its call. So a request needs a lookup of its own only if it cannot
be translated, before it reads its parent's prompt, and under a root that does not get its `Submit`.
"""

import time
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from plas.gateway.compatible.history import MIN_BODY_BYTES, cut_history, has_model_field
from plas.gateway.compatible.models import DEFAULT_MODEL
from plas.gateway.compatible.programs import (
    build_reply_alias,
    canonicalize_opening,
    select_root,
)
from plas.gateway.compatible.requests import Api, CompletionRequest, Parent
from plas.gateway.compatible.sender import CompletionSender, get_root_version
from plas.gateway.context import Gateway
from plas.gateway.fallback_roots import OUTAGE_TIMEOUT_S, has_slot_map, locate_root, wait_while
from plas.gateway.http.exchange import Exchange, HttpError
from plas.gateway.identifiers import (
    PROXY_REQUEST_ID_HEADER,
    bind_call_id,
    find_bound_root,
    is_sdk_retry,
)
from plas.gateway.large_bodies import check_body_size
from plas.gateway.legacy import REUSE_CODES, deliver_duplicate_call, deliver_legacy_call
from plas.gateway.steps import Steps, run_steps
from plas.gateway.submission.diversion import Diversion
from plas.gateway.submission.repeats import deliver_if_admitted, deliver_repeat
from plas.gateway.tool_call_ids import decode_program_tag, find_program_tag, is_named_id
from plas.protocol.call_keys import (
    CANONICAL_KEY_VERSION,
    build_successor_id,
    describe_expired_call,
    get_root,
    is_generated_call_id,
)
from plas.protocol.calls import Error, PromptPart, Submit
from plas.protocol.chat import ChatMessage

FULL_PROGRAM_RETRY_AFTER_S = 1.0
FORMER_ROOT_WINDOW_S = 3600.0
"""For this long, an unmarked request can repeat a call from before the finalization."""

_SUCCESSOR_CAUSES = ("program_finished", "program_too_large", "too_many_pending_calls")
_PROMPT_FIELDS = (
    "parent",
    "base_key",
    "prompt_key",
    "segments",
    "content",
    "sampling",
    "is_volatile",
)
"""The fields of a `Submit` that depend on the form of its prompt."""


def submit_request(
    gateway: Gateway, api: Api, exchange: Exchange, rejection: HttpError | None = None
) -> None:
    """With a `rejection`, the request can only repeat a call."""
    run_steps(Submission(gateway, exchange, api).run(rejection))


class Submission(CompletionSender):
    def run(self, rejection: HttpError | None) -> Steps[None]:
        try:
            yield from self._translate_and_submit(rejection)
        except HttpError as error:
            if error.code in REUSE_CODES and not self.has_generated_id and self.identify():
                yield from deliver_duplicate_call(self, self._list_program_ids())
            raise

    def _translate_and_submit(self, rejection: HttpError | None) -> Steps[None]:
        has_fleet_map = self.gateway.owners.slot_map.version > 0
        try:
            if rejection is not None:
                raise rejection
            check_body_size(self.gateway, self.body)
            request, submit = yield from self._translate_new_messages()
        except HttpError as error:
            if not self.has_generated_id and self.identify():
                yield from self._look_up_rejected_request(error)
            raise
        if self.has_generated_id and not has_fleet_map:
            yield from self._wait_for_slot_map(submit.program_id)
            # The retry key depends on the fleet version.
            if self.root_version < (root_version := get_root_version(self.gateway)):
                self.root_version = root_version
                yield from self._translate_and_submit(None)
        yield from self._look_up_and_submit(request, submit)

    def _wait_for_slot_map(self, program_id: str) -> Steps[None]:
        """A new gateway has only the configuration's map, without resizes or a fleet version."""
        owners, root = self.gateway.owners, get_root(program_id)
        has_map = partial(has_slot_map, owners, self.tenant, root)

        def can_arrive() -> bool:
            location = locate_root(owners, self.tenant, root)
            return not (has_map() or location.is_lost_for(OUTAGE_TIMEOUT_S))

        if can_arrive():
            yield partial(self.start_task, partial(wait_while, can_arrive))
        if not has_map():  # A lookup has the timeout and the limits of any request for a shard.
            yield self.send(self._build_lookup(program_id, self.call_id))
        if can_arrive():  # The shard's reply can precede the map.
            yield partial(self.start_task, partial(wait_while, can_arrive))

    def _look_up_and_submit(self, request: CompletionRequest, submit: Submit) -> Steps[None]:
        if not self.has_generated_id and self.is_inferred:
            yield from deliver_if_admitted(self, self._list_joined_roots(submit.program_id))
            if request.parent is None:
                yield from self._look_up_other_roots(request, submit)
        elif self.has_generated_id and (submit.root_version or submit.requires_program):
            yield from self._probe_former_root(request, submit)
        if self._can_be_diverted(request, submit):
            probe = partial(self._probe, request)
            diversion = Diversion(self, request.call, submit, probe, self._add_whole_prompt)
            submit = yield from diversion.select_submit()
        yield from self._submit(request, submit)

    def _can_be_diverted(self, request: CompletionRequest, submit: Submit) -> bool:
        """Return whether `request` names neither its call nor its program, but only a root."""
        owners = self.gateway.owners
        if len(owners.slot_map.cells) == 1 and not owners.cells.list_cells_with_diversions():
            return False
        if not (self.has_generated_id and self.is_inferred) or request.parent is not None:
            return False
        if self.session is not None:
            return submit.program_id == self.session.root
        return submit.program_id == build_successor_id(
            submit.program_id, self.compute_call_digest()
        )

    def _probe(self, request: CompletionRequest, submit: Submit, requires_base: bool) -> Steps[str]:
        submit.requires_program = True
        misses = ("program_not_found", "base_unknown") if requires_base else ("program_not_found",)
        return (yield from self._submit(request, submit, misses))

    def _probe_former_root(self, request: CompletionRequest, submit: Submit) -> Steps[None]:
        """Deliver the call that `request` retries, if that precedes the finalization."""
        if not self._has_former_keys():
            return
        gateway, now = self.gateway, time.monotonic()
        if gateway.first_canonical_call_at is None:
            gateway.first_canonical_call_at = now
        if not submit.is_retry and now > gateway.first_canonical_call_at + FORMER_ROOT_WINDOW_S:
            return
        program_id = self._derive_program(CANONICAL_KEY_VERSION - 1)
        if program_id == submit.program_id:
            return
        location = locate_root(gateway.owners, self.tenant, get_root(program_id))
        if location.is_failing_over():
            yield partial(self.start_task, partial(wait_while, location.is_failing_over))
        if location.is_available():  # A cell that is out stalls no call without an ID elsewhere.
            probe = replace(submit, program_id=program_id, alias=b"", root_version=0)
            self.optional_location = location
            yield from self._probe(request, probe, requires_base=False)
            self.optional_location = None

    def _has_former_keys(self) -> bool:
        """Return whether the fleet can have calls with other keys than those of this request."""
        initial_version = self.gateway.owners.slot_map.get_initial_fleet_version()
        return initial_version < CANONICAL_KEY_VERSION <= self.root_version

    def _list_program_ids(self) -> list[str]:
        """Return the programs whose roots can have the call, without a translation."""
        program_ids = [self.explicit_program_id or self._select_parent_program()]
        if not program_ids[0]:
            with suppress(HttpError):
                output = self.identity.translate_last_output()
                program_ids.append(self._select_tagged_program(output))
            program_ids.append(self._select_session_program())
            for version in () if self.session else self._list_root_versions():
                with suppress(HttpError):
                    program_ids.append(self._derive_program(version))
        elif self.is_inferred:
            program_ids += self._list_joined_roots(program_ids[0])
        return list(filter(None, dict.fromkeys(program_ids)))

    def _list_root_versions(self) -> tuple[int, ...]:
        """Return the fleet versions by whose roots the fleet can have stored calls."""
        if self.gateway.owners.slot_map.get_initial_fleet_version() >= CANONICAL_KEY_VERSION:
            return (CANONICAL_KEY_VERSION,)
        return CANONICAL_KEY_VERSION - 1, CANONICAL_KEY_VERSION

    def _list_joined_roots(self, program_id: str) -> list[str]:
        """Return the other root to which an alias can have moved a call with a generated ID."""
        if not is_generated_call_id(self.call_id):
            return []
        root = find_bound_root(self.call_id) or (self.session and self.session.root)
        return [root] if root and root != get_root(program_id) else []

    def _look_up_rejected_request(self, rejection: HttpError) -> Steps[None]:
        program_ids = self._list_program_ids()
        yield from deliver_if_admitted(self, program_ids, rejection)
        yield from deliver_legacy_call(self, known_roots=program_ids, rejection=rejection)

    def _look_up_other_roots(self, request: CompletionRequest, submit: Submit) -> Steps[None]:
        output = request.call.last_output
        if output and output.tool_calls and find_program_tag(output):
            # Before 0.5.0, an `item_reference` to such a tool call did not name its program.
            has_named_id = any(is_named_id(tool_call.id) for tool_call in output.tool_calls)
            if not (has_named_id and request.has_references):
                return
        program_ids = [submit.program_id]
        # With `requires_program`, an earlier attempt can have ignored the tag.
        if submit.requires_program or submit.root_version:
            for version in self._list_root_versions():
                if submit.root_version != version <= self.root_version:
                    program_ids.append(self._derive_program(version))
            own_id, *other_ids = dict.fromkeys(program_ids)
            locate = partial(locate_root, self.gateway.owners, self.tenant)
            if not all(locate(get_root(other_id)).is_available() for other_id in other_ids):
                other_ids.insert(0, own_id)  # A repeat then needs no other shard than its call's.
            yield from deliver_if_admitted(self, other_ids)
        look_up = partial(deliver_if_admitted, self, [submit.program_id])
        yield from deliver_legacy_call(self, known_roots=program_ids, look_up_own_root=look_up)

    def _translate_new_messages(self) -> Steps[tuple[CompletionRequest, Submit]]:
        # A reply alias includes the input that precedes the last output.
        output_count = 1 if self.explicit_program_id or self.session else 2
        if len(self.body) >= MIN_BODY_BYTES and (
            parts := cut_history(self.body, self.api.history_search, output_count)
        ):
            history, data = parts
            # An error can result from a wrong guess, so only that of the whole body is reported.
            with suppress(HttpError):
                request = yield from self.translate(self.decode, data, history)
                # A shard rejects an unknown model before it looks for the history.
                if request.identity.model != DEFAULT_MODEL or not has_model_field(history):
                    return request, (yield from self._encode_request(request, data))
        request = yield from self.translate(self.decode, self.body)
        return request, (yield from self._encode_request(request, self.body))

    def _encode_request(
        self, request: CompletionRequest, data: bytes, is_whole: bool = False
    ) -> Steps[Submit]:
        return self.run_translation(len(data), self._build_submit, request, data, is_whole)

    def _build_submit(self, request: CompletionRequest, data: bytes, is_whole: bool) -> Submit:
        """`data` is the body, or the part of it that the key of the prompt does not cover."""
        if request.rejection is not None:
            raise request.rejection
        prompts, parent, program_id = self.gateway.prompts, request.parent, self.explicit_program_id
        self.set_identity(request.identity)
        request.call.is_volatile = self.has_generated_id and not request.requires_stored_text
        request.call.hashes_ignored_fields = self.root_version < CANONICAL_KEY_VERSION
        submit = prompts.build_submit(
            self.tenant, program_id or "", self.call_id, request.call, not (parent or is_whole)
        )
        submit.created_unix_s, submit.request_hash = int(time.time()), self.request_hash
        submit.response_id = self.identity.renderer.encode_stored_id()
        if self.has_generated_id:
            scope = f"{self.tenant}\n{program_id or (self.session and self.session.root)}".encode()
            body_mac = submit.body_mac
            if self._has_former_keys() and request.call.has_ignored_fields():
                body_mac = prompts.compute_former_mac(request.call)  # No finalization changes it.
            submit.retry_key = prompts.hash.compute_digest(data, body_mac + scope)
            submit.is_retry = is_sdk_retry(self.headers)
            submit.is_first_send = not self.headers.get(PROXY_REQUEST_ID_HEADER)
        if parent is not None:
            submit.program_id = program_id or self._select_parent_program()
            table = self.gateway.owners.slot_map.model_table
            submit.parent_recovery_version = parent.recovery_version
            submit.parent_model = table.get_model_name(parent.model_index)
            submit.body_mac = request.bind_body_mac(submit.body_mac, self.is_fork())
        if self.is_inferred:
            self._infer_program(request, submit)
        return submit

    def _infer_program(self, request: CompletionRequest, submit: Submit) -> None:
        session, output = self.session, request.call.last_output
        self.mark_inferred(submit)
        submit.ends_program = request.call.offers_tools() and not (session and session.is_subagent)
        if session is not None:
            submit.alias = session.root.encode()
        if request.parent is not None:
            submit.is_diverted = self.is_diverted_program(submit.program_id)
            return
        program_id = self._select_tagged_program(output)
        if program_id and program_id != (session and session.root):
            submit.program_id = program_id
            submit.is_diverted = session is not None and get_root(program_id) != session.root
            # A tag has no checksum, so prose can look like one. A session's root is a checksum.
            submit.requires_program = not (session or (output and output.tool_calls))
        elif session is not None:
            submit.program_id = self._select_session_program()
        else:
            self._start_program(request, submit)

    def _start_program(self, request: CompletionRequest, submit: Submit) -> None:
        """Name a new program, unless the shard knows the one that produced the last output."""
        submit.program_id, submit.requires_program = self._derive_program(self.root_version), False
        submit.root_version = self.root_version
        if submit.base_key:
            messages, stop = request.translate_last_exchange(), request.call.parameters.stop
            submit.alias = build_reply_alias(messages, stop)

    def _select_parent_program(self) -> str:
        parent = self.identity.parent
        return (self.find_fork_root() or parent.program_id) if parent else ""

    def _select_tagged_program(self, output: ChatMessage | None) -> str:
        tag = find_program_tag(output) if output else ""
        if not tag or self.session is None:
            return tag and decode_program_tag(tag, None)
        root = self.session.root
        if (program_id := decode_program_tag(tag, root)) != root:
            return program_id
        program_id = decode_program_tag(tag, None)
        return program_id if self.is_diverted_program(program_id) else root

    def _select_session_program(self) -> str:
        """The ID of a diverted call has its root."""
        if self.session is None:
            return ""
        root = find_bound_root(self.call_id)
        return build_successor_id(root, self.compute_call_digest()) if root else self.session.root

    def _derive_program(self, root_version: int) -> str:
        opening = self.identity.translate_opening(None)
        if root_version >= CANONICAL_KEY_VERSION:
            opening = canonicalize_opening(opening)
        root = select_root(self.tenant, self.call_id, opening)
        return build_successor_id(root, self.compute_call_digest())

    def _submit(
        self, request: CompletionRequest, submit: Submit, misses: tuple[str, ...] = ()
    ) -> Steps[str]:
        """Send `submit`, and again in each form that avoids the error of the previous one.

        Return only at an error whose code is in `misses`, with the program ID that has got it.
        """
        parent, can_try_source = request.parent, True
        lacks_tool = request.call.has_unrestored_id
        if lacks_tool and submit.base_key and not misses:
            submit = yield from self._add_whole_prompt(submit)
        if parent is not None and (lacks_tool or self._needs_copy(parent, submit)):
            # A result can outlive the text of its parent, which only an admission therefore reads.
            if not self.has_generated_id:
                yield from deliver_if_admitted(self, [submit.program_id])
                yield from deliver_legacy_call(self, known_roots=[submit.program_id])
                if is_generated_call_id(self.call_id):
                    raise HttpError(410, "program_deleted", describe_expired_call(self.call_id))
            submit = yield from self._copy_parent_prompt(parent, submit)
        while True:
            can_follow = partial(self._can_follow, submit.program_id, can_try_source)
            error: Error = yield self.send(submit, can_follow)
            submit, code = replace(submit, request_id=0), error.code
            if error.stored_call is not None:
                yield from deliver_repeat(self, error.stored_call)
            elif code in misses:
                return submit.program_id
            elif code == "root_outdated":
                self.root_version = CANONICAL_KEY_VERSION
                yield from self._translate_and_submit(None)
            elif code == "base_unknown" and submit.base_key:
                submit = yield from self._add_whole_prompt(submit)
            elif code == "program_not_found" and submit.requires_program:
                self._start_program(request, submit)
            elif code == "other_program":
                can_try_source &= get_root(error.program_id) != get_root(submit.program_id)
                self._move_to_program(submit, error.program_id)
                if parent is not None and submit.parent is not None:
                    submit = yield from self._copy_parent_prompt(parent, submit)
            elif code == "idle_program":
                submit.ignores_idle_program = True
                self._move_to_program(submit, error.program_id)
            elif code in _SUCCESSOR_CAUSES and self._move_to_successor(submit, code):
                submit.requires_program = bool(misses)
                if parent is not None and submit.parent is not None:
                    submit = yield from self._copy_parent_prompt(parent, submit)
                elif error.program_id and submit.base_key and not misses:  # A new turn has no base.
                    submit = yield from self._add_whole_prompt(submit)
            else:
                raise self.convert_error(error)

    def _needs_copy(self, parent: Parent, submit: Submit) -> bool:
        return bool(parent.new_instructions) or submit.program_id != parent.program_id

    def _copy_parent_prompt(self, parent: Parent, submit: Submit) -> Steps[Submit]:
        """The call keeps its hashes, so a resubmission matches it without another read."""
        prompt = yield from self.read_parent_prompt(submit.program_id)
        if isinstance(prompt, Error):
            if prompt.code == "program_deleted":  # Status 410 would say that the new call has run.
                prompt.code = "program_not_found"
            if self.has_generated_id and not submit.is_first_send:
                # A resend joins its call, which has its own copy. Only a miss returns.
                yield self.send(replace(submit, is_lookup=True))
            raise self.convert_error(prompt)
        # The copy has no `parent`, from which a shard would take the model.
        self.model_name = self.model_name or prompt.model_name
        encode_copy = partial(self._encode_copy, parent, prompt.parts)
        whole = yield from self.translate_copy(prompt, encode_copy)
        return replace(submit, **_get_prompt_fields(whole))

    def _encode_copy(self, parent: Parent, parts: list[PromptPart]) -> Submit:
        call = parent.copy_prompt(parts)
        return self.gateway.prompts.build_submit(self.tenant, "", "", call, is_incremental=False)

    def _add_whole_prompt(self, submit: Submit) -> Steps[Submit]:
        request = yield from self.translate(self.decode, self.body, is_whole=True)
        whole = yield from self._encode_request(request, self.body, is_whole=True)
        if whole.prompt_key != submit.prompt_key:
            # The guessed history has covered other fields of the body, such as `stream`.
            yield from self._look_up_and_submit(request, whole)
        return replace(submit, **_get_prompt_fields(whole))

    def _can_follow(self, program_id: str, can_try_source: bool, other_id: str) -> bool:
        """Under the same root, `other_id` is that of an alias, and a resize cannot move it yet."""
        return can_try_source or get_root(other_id) != get_root(program_id)

    def _move_to_program(self, submit: Submit, program_id: str) -> None:
        if get_root(program_id) == get_root(submit.program_id):
            submit.is_first_send = False
        else:  # A resubmission finds the other root in the call's ID.
            submit.call_id = self.call_id = bind_call_id(self.call_id, get_root(program_id))
            self.mark_inferred(submit)
            submit.root_version = 0
        submit.program_id = program_id

    def _move_to_successor(self, submit: Submit, cause: str) -> bool:
        """Return false if the program of `submit` has no successor for this call."""
        successor_id = build_successor_id(submit.program_id, self.compute_call_digest())
        if not submit.is_inferred or submit.program_id == successor_id:
            return False
        if cause == "too_many_pending_calls" and not self.has_generated_id:
            # A successor could run the call twice, because the program may accept a resubmission.
            message = "the program is at its limit of unfinished calls; resubmit the same call ID"
            raise HttpError(503, cause, message, FULL_PROGRAM_RETRY_AFTER_S)
        submit.program_id = successor_id
        return True


def _get_prompt_fields(submit: Submit) -> dict[str, Any]:
    return {name: getattr(submit, name) for name in _PROMPT_FIELDS}
