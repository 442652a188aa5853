"""Changes the limits of a request that its server has rejected for them."""

from plas.engine.adapter.client import ServerError
from plas.engine.adapter.requests import Request
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.token_count import TokenCounter, describe_output_overflow
from plas.protocol.engines import Dispatch
from plas.protocol.segments import find_context_overflow
from plas.protocol.settings import Limits

BUDGET_OPTION = "thinking_token_budget"


class RequestRelaxer:
    def __init__(self, info: ServerInfo, token_counter: TokenCounter, limits: Limits) -> None:
        self._info = info
        self._token_counter = token_counter
        self._limits = limits

    async def relax_request(
        self, dispatch: Dispatch, request: Request, error: ServerError, salt: str | None
    ) -> bool:
        """Change a limit that the server rejects, and that could not be reached.

        Return whether `request` has changed.
        """
        if not error.is_invalid_request():
            return False
        conversation, sampling = request.conversation, dispatch.sampling
        if error.is_context_overflow():
            return await self._lower_max_tokens(request, error, salt)
        # vLLM without a reasoning parser returns no reasoning.
        is_budget_error = BUDGET_OPTION in str(error) and sampling.thinking_budget_tokens
        if is_budget_error and conversation.options.pop(BUDGET_OPTION, None) is not None:
            conversation.budget_rejection = str(error)
            return True
        if conversation.has_exact_max_tokens:
            return False
        limit_tokens = sampling.get_context_limit(self._limits.context_tokens)
        is_own_limit = sampling.max_tokens >= limit_tokens
        # The wording of a generic server is unknown.
        can_be_limit_error = self._info.kind == "generic" or "max_tokens" in str(error)
        if request.max_tokens is not None and is_own_limit and can_be_limit_error:
            request.max_tokens = None  # The client has set none, and the server's own is lower.
            return True
        return False

    async def _lower_max_tokens(
        self, request: Request, error: ServerError, salt: str | None
    ) -> bool:
        """vLLM and SGLang reject a `max_tokens` beyond the remaining context.

        Raises `ServerError` with the size of a prompt that overflows by itself. Agents compact by
        that size, and vLLM's own error stops counting at the context.
        """
        context_tokens = self._info.context_tokens
        conversation, remaining_tokens = request.conversation, None
        token_count = await self._token_counter.count_rejected_prompt(conversation, salt)
        if token_count and context_tokens:
            if overflow := find_context_overflow(token_count, context_tokens):
                raise ServerError(f"{overflow}; {error}", error.status) from error
            remaining_tokens = context_tokens - token_count
        if request.max_tokens is None:
            return False
        if conversation.has_exact_max_tokens:
            max_prompt_tokens = token_count or conversation.max_prompt_tokens
            if max_prompt_tokens and context_tokens and max_prompt_tokens < context_tokens:
                overflow = describe_output_overflow(request.max_tokens, context_tokens)
                raise ServerError(f"{overflow}; {error}", error.status) from error
            return False
        is_lower = remaining_tokens is not None and remaining_tokens < request.max_tokens
        request.max_tokens = remaining_tokens if is_lower else None
        return True
