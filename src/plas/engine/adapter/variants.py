"""The further names that a server serves, which include the adapters that SGLang has evicted.

SGLang's `/v1/models` omits an evicted adapter just as an unloaded one. Only an eviction leaves the
server with as many adapters as it can hold.
"""

from collections.abc import Iterable
from typing import Protocol

from plas.engine.adapter.server_info import ServerInfo


class ListedModel(Protocol):
    id: str
    parent: object


def update_variants(info: ServerInfo, models: Iterable[ListedModel]) -> None:
    """Apply a listing of the server's models to `info.variants`, which gets a new dictionary."""
    variants = {}
    for model in (model for model in models if model.id not in ("", info.model)):
        variants[model.id] = model.id
        if info.kind == "sglang" and model.parent:  # It answers any other form with the base model.
            qualified_name = f"{model.parent}:{model.id}"
            variants[model.id] = variants[qualified_name] = qualified_name
    _merge_evicted_variants(info, variants)


def restore_evicted_variants(info: ServerInfo, previous: ServerInfo | None) -> None:
    """Add those that an earlier enrolment of the server has known."""
    if previous is not None and (previous.kind, previous.model) == (info.kind, info.model):
        listed_variants, info.variants = info.variants, previous.variants
        info.evicted_variants = previous.evicted_variants
        _merge_evicted_variants(info, listed_variants)


def _merge_evicted_variants(info: ServerInfo, listed_variants: dict[str, str]) -> None:
    evicted_models: set[str] = set()
    if info.kind == "sglang" and (listed_models := _list_adapters(listed_variants)):
        earlier_models = _list_adapters(info.variants)
        max_count = info.max_adapter_count or len(earlier_models - info.evicted_variants)
        is_full = len(listed_models) >= max_count
        evicted_models = (earlier_models if is_full else info.evicted_variants) - listed_models
    evicted = {name: model for name, model in info.variants.items() if model in evicted_models}
    info.variants, info.evicted_variants = evicted | listed_variants, evicted_models


def _list_adapters(variants: dict[str, str]) -> set[str]:
    """Return the qualified names, for which SGLang never answers with the base model."""
    return {model for name, model in variants.items() if model != name}
