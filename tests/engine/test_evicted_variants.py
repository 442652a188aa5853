"""Which of the adapters that SGLang no longer lists it still serves."""

import math

import pytest

from plas.engine.adapter.discovery import Model
from plas.engine.adapter.server_info import ServerInfo
from plas.engine.adapter.variants import restore_evicted_variants, update_variants


def apply_listings(listings, kind="sglang", max_adapter_count=None):
    """Each letter of a listing is an adapter."""
    info = ServerInfo(kind=kind, model="base", max_adapter_count=max_adapter_count)
    for names in listings:
        update_variants(info, [Model("base"), *(Model(name, parent="base") for name in names)])
    return info


def list_adapters(info):
    return "".join(sorted(name for name in info.variants if ":" not in name))


@pytest.mark.parametrize(
    ("listings", "kind", "max_adapter_count", "expected"),
    [
        (["ab", "bc"], "sglang", 2, "abc"),
        (["ab", "abc", "bc"], "sglang", 2, "abc"),
        (["ab", "bc", "c"], "sglang", 2, "ac"),
        (["ab", "bc", ""], "sglang", 2, ""),
        (["ab", "bc"], "sglang", math.inf, "bc"),
        (["ab", "bc", "cd"], "sglang", None, "abcd"),
        (["ab", "b"], "sglang", None, "b"),
        (["ab", "bc"], "vllm", None, "bc"),
    ],
)
def test_adapter_stays_only_if_it_has_left_a_full_server(
    listings, kind, max_adapter_count, expected
):
    assert list_adapters(apply_listings(listings, kind, max_adapter_count)) == expected


def test_evicted_adapter_outlasts_an_enrolment():
    info = apply_listings(["bc"], max_adapter_count=2)
    restore_evicted_variants(info, apply_listings(["ab", "bc"], max_adapter_count=2))
    assert (list_adapters(info), info.variants["a"]) == ("abc", "base:a")
