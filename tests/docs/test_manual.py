"""The manual and the journal name only links, options and configuration keys that exist."""

import re
import shlex
from functools import cache
from pathlib import Path

import msgspec
import pytest

from plas.cli.main import COMMANDS, build_parser
from plas.runtime.config import ClusterConfig

ROOT = Path(__file__).parents[2]
MANUAL_PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
ALL_PAGES = [ROOT / "CHANGELOG.md", *MANUAL_PAGES, *sorted((ROOT / "journal").rglob("*.md"))]
CODE_BLOCK = re.compile(r"^```.*?^```", re.MULTILINE | re.DOTALL)
UNIT_BYTES = {None: 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}


def read_prose(path):
    return CODE_BLOCK.sub("", path.read_text())


@cache
def list_anchors(path):
    """Return the anchors that GitHub derives from the headings."""
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_links(path):
    prose = re.sub(r"`[^`\n]*`", "", read_prose(path))
    return [link for link in re.findall(r"\]\(([^)\s]+)\)", prose) if "://" not in link]


def is_broken_link(path, link):
    name, _, anchor = link.partition("#")
    target = (path.parent / name).resolve() if name else path
    return not target.exists() or (anchor and anchor not in list_anchors(target))


def list_commands(path):
    """Return the words after `plas` of each command in a code span or a code block."""
    text = path.read_text().replace("\\\n", "")
    lines = re.findall(r"(?:^|`|bin/)plas ([a-z][^`\n|&;]*)", text, re.MULTILINE)
    return [shlex.split(line, comments=True) for line in lines if line.split()[0] in COMMANDS]


def collect_options(parser, words):
    """Return the options of the subcommand that `words` name."""
    for action in parser._actions:
        if isinstance(action.choices, dict) and words and words[0] in action.choices:
            return collect_options(action.choices[words[0]], words[1:])
    return set(parser._option_string_actions)


def test_every_link_resolves():
    links = [(path, link) for path in ALL_PAGES for link in list_links(path)]
    assert len(links) > 300
    assert [f"{path.name}: {link}" for path, link in links if is_broken_link(path, link)] == []


@pytest.mark.parametrize(("index", "directory"), [(".", "docs"), ("journal", "journal")])
def test_index_links_every_page(index, directory):
    links = list_links(ROOT / index / "README.md")
    linked_paths = {(ROOT / index / link.partition("#")[0]).resolve() for link in links}
    paths = {path.resolve() for path in (ROOT / directory).glob("*.md") if path.stem != "README"}
    assert paths - linked_paths == set()


def test_every_option_of_a_command_exists():
    parser = build_parser([])
    commands = [words for path in MANUAL_PAGES for words in list_commands(path)]
    assert len(commands) > 100
    unknown_options = [
        (words[0], word)
        for words in commands
        for word in words
        if re.fullmatch(r"--[a-z-]+", word) and word not in collect_options(parser, words)
    ]
    assert unknown_options == []


def test_every_configuration_key_exists_with_its_stated_default():
    defaults = msgspec.to_builtins(ClusterConfig(cells=[]))
    pattern = r"`(limits|gateway|policy|auth)\.([a-z_]+)`(?: \(([\d,]+)(?: (.iB))?\))?"
    # The chart's values have the same form.
    texts = [path.read_text() for path in MANUAL_PAGES if path.name != "kubernetes.md"]
    mentions = [match for text in texts for match in re.finditer(pattern, text)]
    assert len(mentions) > 30
    for mention in mentions:
        table, key, number, unit = mention.groups()
        assert key in defaults[table], mention[0]
        if number:
            stated_default = int(number.replace(",", "")) * UNIT_BYTES[unit]
            assert defaults[table][key] == stated_default, mention[0]
