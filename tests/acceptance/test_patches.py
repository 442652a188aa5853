"""The patches of the commands that CI does not run still fit the source."""

import ast
from importlib.resources import files

import pytest

from tests.acceptance import fleet
from tests.acceptance.mutations import MUTANTS

PATCHES = {*fleet.PATCHES, *(patch for mutant in MUTANTS.values() for patch in mutant.patches)}


@pytest.mark.parametrize(("file_name", "code", "replacement"), sorted(PATCHES))
def test_patch_matches_once_and_leaves_valid_syntax(file_name, code, replacement):
    source = (files("plas") / file_name).read_text()
    assert source.count(code) == 1
    ast.parse(source.replace(code, replacement))
