"""The root of an opening selects the shard of a call ID, so no release may change it.

After a change, the repeat of a stored call would reach another shard, and run again.
"""

import json
from pathlib import Path

import pytest

from plas.gateway.compatible.programs import derive_root
from plas.protocol.call_keys import get_root
from tests.gateway.stored_calls import admit_call
from tests.store.upgrade.translations import CASES

SYSTEM, USER = b'{"role":"system","content":"s"}', b'{"role": "user", "content": "\xc3\xa9"}'
GOLDEN_ROOTS = json.loads(Path(__file__).with_name("golden_roots.json").read_text())
"""By name in `CASES`, the root of the first request. Add entries, and never change one."""


@pytest.mark.parametrize(
    ("tenant", "messages", "root"),
    [
        ("default", [USER], "prompt-a7582f9379ec722a"),
        ("other", [USER], "prompt-c5261bad1324c1ba"),
        ("default", [SYSTEM], "prompt-4fc3d2be518ecd63"),
        ("default", [SYSTEM, USER], "prompt-11ddd06f5f319d88"),
        ("default", [SYSTEM, USER, SYSTEM, USER], "prompt-11ddd06f5f319d88"),
    ],
)
def test_root_is_that_of_release_0_4_0(tenant, messages, root):
    assert derive_root(tenant, messages) == root


def test_translation_of_an_opening_keeps_its_root(scripted):
    roots = {}
    for name in GOLDEN_ROOTS:
        submit, _ = admit_call(scripted, *CASES[name][0])
        roots[name] = get_root(submit.program_id)
    assert roots == GOLDEN_ROOTS
