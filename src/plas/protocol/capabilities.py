"""The kinds of request that a server's options can disable. See journal/capabilities.md."""

from plas.protocol.sampling import Sampling

CHAT_CAPABILITY = "chat"
TOOLS_CAPABILITY = "tools"
CAPABILITIES = (CHAT_CAPABILITY, TOOLS_CAPABILITY)
"""A server that lacks the first lacks the second too."""

UNANNOUNCED_TOOLS_CAUSE = "the server has no tool parser"
"""The cause of an abort if the prompt has tools, but its dispatch lacks `Sampling.offers_tools`."""


def get_needed_capability(sampling: Sampling) -> str:
    """Return "" for a call that every server can run."""
    if sampling.is_text_completion:
        return ""
    return TOOLS_CAPABILITY if sampling.offers_tools else CHAT_CAPABILITY
