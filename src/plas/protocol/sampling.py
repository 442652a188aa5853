"""The parameters of a call that its gateway sets and its engine applies."""

import msgspec


class _SamplingOptions(msgspec.Struct):
    temperature: float | None = None
    top_k: float | None = None
    seed: int | None = None


class Sampling(msgspec.Struct, array_like=True, gc=False):
    """How the output is generated. Only `max_tokens` may influence scheduling."""

    max_tokens: int
    simulated_output_tokens: int | None = None
    ignore_eos: bool = False
    options: bytes = b""
    """A JSON object of further chat completions parameters, or empty."""
    simulated_tool_calls: bytes = b""
    """If not empty, a simulated engine completes the call with these `Finished.tool_calls`."""
    request_id: str = ""
    traceparent: str = ""
    """If not empty, a real server receives these as `X-Request-Id` and `traceparent`."""
    thinking_budget_tokens: int | None = None
    """Limits the reasoning, on a server that separates it from the answer."""
    truncates_prompt: bool = False
    """A prompt that exceeds the context loses its start, instead of failing."""

    is_streamed: bool = False
    """The client has asked for a stream, which a real server parses differently."""
    has_exact_max_tokens: bool = False
    """A real server gets `max_tokens` even beyond its context, and its rejection is the result."""
    has_default_max_tokens: bool = False
    """The client has set no `max_tokens`."""
    context_tokens: int = 0
    """The `Limits.context_tokens` at the call's admission, or 0 if it was not recorded."""
    shortens_tool_call_ids: bool = False
    """The gateway adds the program to each tool call ID, which must leave enough space for it."""
    shares_cache: bool = False
    """The gateway has no API keys, so a real server need not separate its tenants' caches."""
    returns_token_data: bool = False
    """`options` ask for log probabilities or token IDs, which only real servers have."""
    is_text_completion: bool = False
    """The messages are those of `split_prompt`, and a real server applies no chat template."""
    offers_tools: bool = False
    """The prompt has tool definitions. If a gateway cannot tell, a host reports it to the shard."""

    def get_context_limit(self, current_tokens: int) -> int:
        """Return the call's limit, which a reload to `current_tokens` does not change."""
        return self.context_tokens or current_tokens

    def is_deterministic(self) -> bool:
        """Return whether the client has asked for an output that another request can repeat."""
        try:
            options = msgspec.json.decode(self.options, type=_SamplingOptions)
        except (msgspec.DecodeError, RecursionError):
            return False
        return options.temperature == 0 or options.top_k == 1 or options.seed is not None
