"""One inverted bit in a SQLite store causes an error or has no effect. It changes no answer."""

import re
import shutil
from contextlib import closing

import pytest

from plas.deploy.sqlite_backup import copy_sqlite_database
from plas.runtime.config import ConfigError
from plas.store.interface import (
    Lookup,
    ProgramStatus,
    ReadProgram,
    ReadPrompts,
    ReadResults,
    StorePermanentError,
)
from tests.store.memory_store import MemoryStore
from tests.store.servers import LAYOUT
from tests.store.writer import build_batch

KEYS = [f"program-{index:03}" for index in range(300)]
CALL_KEYS = [b"call-key-%07d" % index for index in range(300)]
PROMPTS = b"archived-promptlogged-prompt"
ARCHIVED, LOGGED = (KEYS[0], 1, 1, 0, 15), (KEYS[0], 2, 2, 15, 13)


@pytest.fixture(scope="module")
def database_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("checksums") / "store.sqlite"
    with closing(MemoryStore(path)) as store:
        store.open(LAYOUT)
        store.acquire_shard(0, 0, 1)
        store.exchange_slot_map(1, b"slot-map", 1)
        store.commit([build_batch(1, prompts=PROMPTS, archived_prompts=[ARCHIVED])])
        batch = build_batch(
            2,
            log_start=2,
            replay_start=2,
            record=b"log-record",
            prompts=PROMPTS,
            results=[(index, b"result-%03d" % index) for index in range(300)],
            programs=[(key, ProgramStatus.DORMANT, f"state-of-{key}".encode()) for key in KEYS],
            call_keys=list(zip(KEYS, CALL_KEYS, strict=True)),
        )
        store.commit([batch])
    return path


def read_everything(path):
    reads = [ReadProgram(key, [call_key]) for key, call_key in zip(KEYS, CALL_KEYS, strict=True)]
    reads += [ReadResults(list(range(300))), ReadPrompts([ARCHIVED, LOGGED]), ReadProgram("new")]
    with closing(MemoryStore(path)) as store:
        return (
            [store.are_keys_absent(Lookup(0, 2, [key])) for key in (*KEYS, "new")],
            store.exchange_slot_map(0, b"", 1),
            store.read_log(0, 1, 2),
            store.commit([build_batch(2, reads=reads)]),
        )


@pytest.mark.parametrize(
    "text",
    [
        b"result-150",
        b"state-of-program-150",
        b"program-150",
        b"program-299",
        b"call-key-0000150",
        b"log-record",
        b"archived-prompt",
        b"logged-prompt",
        b"slot-map",
    ],
)
def test_inverted_bit_changes_no_answer(database_path, tmp_path, text):
    expected = read_everything(shutil.copy(database_path, tmp_path / "intact"))
    content, error_count = database_path.read_bytes(), 0
    for match in re.finditer(text, content):
        for offset, bit in ((match.start(), 1), (match.end() - 2, 4), (match.end() - 1, 16)):
            damaged, path = bytearray(content), tmp_path / f"damaged-{offset}"
            damaged[offset] ^= bit
            path.write_bytes(damaged)
            try:
                assert read_everything(path) == expected
            except StorePermanentError:
                error_count += 1
    assert error_count >= 3


def test_backup_does_not_renew_the_checksum_of_a_corrupt_record(database_path, tmp_path):
    content = database_path.read_bytes().replace(b"log-record", b"log-recore")
    (tmp_path / database_path.name).write_bytes(content)
    (tmp_path / "copy").mkdir()
    with pytest.raises(ConfigError, match="table log is corrupt"):
        copy_sqlite_database(tmp_path, tmp_path / "copy")
