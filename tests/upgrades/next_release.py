"""Derives the next release from the source. It adds a message, two fields, a column and a routine.

Once the fleet is finalized, gateways and engine hosts send `ActivityReport`. A scheduler counts
those, and stores the count in its shards' records and in the column `layout.report_count`.

Code is only appended to modules and classes, so it depends on names, but on no line of the source.

    python -m tests.upgrades.next_release DIRECTORY    # Writes a build context for its image.
"""

import ast
import shutil
import sys
from pathlib import Path

import plas
from plas.protocol.versions import PROTOCOL_VERSION
from plas.store.interface import get_schema_version

NEXT_VERSION = PROTOCOL_VERSION + 1
NEXT_SCHEMA_VERSION = get_schema_version(NEXT_VERSION)
COUNT_FIELD = (
    "report_count: int = msgspec.field("
    "default_factory=lambda: importlib.import_module('plas.protocol.wire').report_count)"
)
ADDED_FIELDS = {"scheduler/state/records.py": "ShardRecord", "store/interface.py": "SchedulerRow"}
ADDED_COLUMN = "ALTER TABLE layout ADD COLUMN report_count bigint NOT NULL DEFAULT 0;"
APPENDED_CODE = {
    "protocol/wire.py": """
class ActivityReport(Message):
    pass

ToScheduler |= ActivityReport
report_count = 0
""",
    "runtime/directory.py": f"""
from plas.protocol.wire import ActivityReport

def _build_ping(self, connection, build=Directory._build_ping):
    if self._slot_maps.current.get_fleet_version() >= {NEXT_VERSION}:
        connection.send(ActivityReport())
    return build(self, connection)

Directory._build_ping = _build_ping
""",
    "scheduler/server/driver.py": f"""
from plas.protocol import wire

def receive_messages(self, connection, messages, receive=SchedulerServer.receive_messages):
    others = [message for message in messages if type(message) is not wire.ActivityReport]
    if self.slot_maps.current.get_fleet_version() >= {NEXT_VERSION}:
        wire.report_count += len(messages) - len(others)
    receive(self, connection, others)

SchedulerServer.receive_messages = receive_messages
""",
    "store/sqlite/database.py": """
def send_heartbeat(self, scheduler, send=SqliteDatabase.send_heartbeat):
    if scheduler.report_count:
        self._execute("UPDATE layout SET report_count = ?", (scheduler.report_count,))
    return send(self, scheduler)

SqliteDatabase.send_heartbeat = send_heartbeat
""",
    "store/postgres/client.py": """
async def send_heartbeat(self, scheduler, send=PostgresStore.send_heartbeat):
    if scheduler.report_count:
        async with self._use_schema() as connection:
            await connection.execute("CALL store_report_count($1)", scheduler.report_count)
    return await send(self, scheduler)

PostgresStore.send_heartbeat = send_heartbeat
""",
    "store/postgres/procedures.sql": """
CREATE PROCEDURE store_report_count(new_count bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE layout SET report_count = new_count;
END $$;
""",
    f"store/migrations/sqlite/{NEXT_SCHEMA_VERSION:04}_report_count.sql": ADDED_COLUMN,
    # Every commit uses `programs`, so its lock has to be taken under load.
    f"store/migrations/postgres/{NEXT_SCHEMA_VERSION:04}_report_count.sql": (
        f"{ADDED_COLUMN} ALTER TABLE programs ADD COLUMN unused_flag boolean;"
    ),
}


def write_next_release(directory: Path) -> Path:
    """Return the directory that `PYTHONPATH` must name."""
    package = shutil.copytree(Path(plas.__file__).parent, directory / "plas")
    for name, version in (
        ("PROTOCOL_VERSION", NEXT_VERSION),
        ("MIN_PROTOCOL_VERSION", PROTOCOL_VERSION),
    ):
        _insert_after(package / "protocol/versions.py", name, f"{name} = {version}")
    for file_name, class_name in ADDED_FIELDS.items():
        _insert_after(package / file_name, class_name, f"    {COUNT_FIELD}\nimport importlib")
    for file_name, code in APPENDED_CODE.items():
        with (package / file_name).open("a") as file:
            file.write(f"\n{code}")
    return directory


def _insert_after(path: Path, name: str, code: str) -> None:
    """Insert `code` after the module's definition of the class or variable `name`."""
    lines = path.read_text().splitlines()
    [definition] = [
        node
        for node in ast.parse(path.read_text()).body
        if getattr(node, "name", None) == name
        or (isinstance(node, ast.Assign) and ast.unparse(node.targets[0]) == name)
    ]
    lines.insert(definition.end_lineno, code)
    path.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    write_next_release(Path(sys.argv[1], "src"))
    for name in ("LICENSE", "pyproject.toml", "requirements.lock"):
        shutil.copy(Path(__file__).parents[2] / name, sys.argv[1])
