"""The state that concurrent loads of a program's prompts share."""

import asyncio
from typing import Any

from plas.engine.host.prompt_cache import PromptKey


class SharedLoad:
    """It is freed with the last load that uses it."""

    def __init__(self) -> None:
        self.lock = asyncio.Lock()
        self.prompts: dict[PromptKey, Any] = {}
        """These outlast an eviction or a takeover, after which each load would make a copy."""
