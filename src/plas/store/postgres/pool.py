"""Connections to whichever host of a PostgreSQL URL is the primary."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from datetime import datetime
from urllib.parse import parse_qs

import asyncpg
from asyncpg.connect_utils import SessionAttribute

from plas.runtime.config import ConfigError
from plas.runtime.timers import compute_aligned_delay_s
from plas.store.interface import (
    MIN_SCHEMA_VERSION,
    SCHEMA_VERSION,
    StorePermanentError,
    StoreUnavailableError,
)
from plas.store.postgres.standby_positions import StandbyPositions

POLL_INTERVAL_S = 0.1
STABLE_POLL_INTERVAL_S = 0.5
"""Applies while a primary answers. An election takes several times as long."""
RESPONSE_TIMEOUT_S = 2.0
PRIMARY_WAIT_S = 1.0
CLOSE_TIMEOUT_S = 0.3
OPERATION_TIMEOUT_S = 60.0
"""Covers the loss of a single connection. A shorter one would only queue retries on a row lock."""
MAX_IDLE_S = 5.0
"""A firewall can forget an idle connection, whose next operation would wait for its timeout."""
RESOLUTION_INTERVAL_S = 1.0
"""Without a primary, a standby's monitor reconnects this often, because its name can have moved."""

CONNECTION_ERRORS = (
    OSError,
    asyncpg.PostgresError,
    asyncpg.InterfaceError,
    asyncpg.InternalClientError,
)
_DAMAGE_ERRORS = (asyncpg.DataCorruptedError, asyncpg.IndexCorruptedError)
_FILE_ERRORS = (asyncpg.UndefinedFileError, asyncpg.PostgresIOError)
# The classes of SQLSTATE that a repeated operation would only get again.
_PERMANENT_ERRORS = (
    asyncpg.DataError,
    asyncpg.IntegrityConstraintViolationError,
    asyncpg.SyntaxOrAccessError,
    asyncpg.ProgramLimitExceededError,
    asyncpg.PLPGSQLError,
    *_DAMAGE_ERRORS,
)
_STORAGE_SOURCE_FILES = (
    "buffile.c",
    "fd.c",
    "fileset.c",
    "md.c",
    "relmapper.c",
    "slru.c",
    "xlog.c",
)
"""They report a read-only file system with the SQLSTATE of a missing privilege. Unlike its message,
the source file of an error does not depend on the server's language."""
_CONFIGURATION_ERRORS = (
    asyncpg.InvalidAuthorizationSpecificationError,
    asyncpg.InvalidCatalogNameError,
    # asyncpg sends each URL parameter that it does not know as a setting of the session.
    asyncpg.UndefinedObjectError,
    asyncpg.InvalidParameterValueError,
    asyncpg.CantChangeRuntimeParamError,
    ValueError,  # A malformed URL, or a certificate that fails verification.
)
_SESSION_SETTINGS = {
    "plas.min_schema_version": str(MIN_SCHEMA_VERSION),
    "plas.schema_version": str(SCHEMA_VERSION),
    "client_min_messages": "warning",
    "default_transaction_isolation": "read committed",
    "statement_timeout": "0",  # A longer migration or commit would be repeated without end.
    # A session keeps its plans, and the first ones are made while the tables are empty. Only index
    # lookups in nested loops stay fast as the tables grow.
    "plan_cache_mode": "force_generic_plan",
    "enable_seqscan": "off",
    "enable_bitmapscan": "off",
    "enable_hashjoin": "off",
    "enable_mergejoin": "off",
    "jit": "off",
    # An index-only scan returns the key of an index entry even if its row is lost.
    "enable_indexonlyscan": "off",
}
_POSITION_QUERY = """
SELECT CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
    CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() END
"""
_CONFIGURED_AT_QUERY = "SELECT pg_conf_load_time()"
# `confirm_replication` sets `plas.awaited_flush` if the role cannot see the standbys' positions.
_CONFIRMATION_QUERY = """
SELECT pg_conf_load_time(), nullif(current_setting('plas.awaited_flush', true), '')::bigint[],
    set_config('plas.awaited_flush', '', false)
"""

logger = logging.getLogger(__name__)


def split_hosts(url: str) -> list[str]:
    """Return one URL for each host of `url`."""
    authority = url.partition("://")[2].partition("/")[0].partition("?")[0]
    if "," in "".join(parse_qs(url.partition("?")[2]).get("host", [])):
        raise ConfigError("list several PostgreSQL hosts before the path, not in `?host=`")
    user, separator, hosts = authority.rpartition("@")
    return [
        url.replace(f"://{authority}", f"://{user}{separator}{host}", 1)
        for host in hosts.split(",")
    ]


def _is_file_access_error(error: BaseException) -> bool:
    return (
        isinstance(error, asyncpg.SyntaxOrAccessError)
        and error.server_source_filename in _STORAGE_SOURCE_FILES
    )


class PrimaryPool:
    """Polls every host, and uses the primary with the highest timeline.

    A deposed primary that is still reachable cannot commit, because no standby follows it. Its
    connections are closed as soon as its successor is seen, which fails the waiting operations.
    """

    def __init__(
        self,
        url: str,
        schema: str,
        password: str | None,
        fleet_tag: str = "",
        is_external: bool = False,
    ) -> None:
        """With `is_external`, an operation fails if the server reloads its configuration."""
        self._checks_reloads = is_external
        self.host_urls = split_hosts(url)
        self._password = password
        self._settings = {
            **_SESSION_SETTINGS,
            "application_name": schema,
            "plas.fleet_tag": fleet_tag,
            "plas.is_external": "on" if is_external else "off",
            "search_path": schema,
            "plas.host_count": str(len(self.host_urls)),
        }
        self.report_damage: Callable[[Exception, int], Awaitable[None]] | None = None
        """If set, it starts the repair of the host with that index, or raises if it cannot."""
        self._has_connected = False
        self._is_closing = False
        self._timelines: dict[int, int] = {}
        """By the index of each reachable primary."""
        self._errors: dict[int, Exception] = {}
        self._primary_index: int | None = None
        self._has_primary = asyncio.Event()
        self._connections: set[asyncpg.Connection] = set()
        self._idle_connections: deque[tuple[asyncpg.Connection, float]] = deque()
        """Each with the time of its last use, oldest first."""
        self._warnings: dict[object, str] = {}
        self._logged_warning_sources: set[str] = set()
        self._configured_at: dict[asyncpg.Connection, datetime] = {}
        self._standby_positions = StandbyPositions()
        self._monitors: list[asyncio.Task[None]] = []

    @asynccontextmanager
    async def use_connection(
        self, timeout_s: float | None = OPERATION_TIMEOUT_S
    ) -> AsyncIterator[asyncpg.Connection]:
        """Yield a connection to the primary. Its failures become the errors of `Store`."""
        connection = await self._take_connection()
        host_index = self._primary_index
        assert host_index is not None
        try:
            async with asyncio.timeout(timeout_s):
                if self._checks_reloads and connection not in self._configured_at:
                    self._configured_at[connection] = await connection.fetchval(
                        _CONFIGURED_AT_QUERY
                    )
                yield connection
                # A commit whose replication wait was cancelled succeeds with only a warning.
                if connection in self._warnings:
                    raise StoreUnavailableError(f"PostgreSQL warned: {self._warnings[connection]}")
                if self._checks_reloads:
                    await self._confirm_operation(connection)
        except BaseException as error:
            # asyncpg can raise anything on a connection that a change of primary has terminated.
            failures = CONNECTION_ERRORS if connection in self._connections else Exception
            self._discard_connection(connection)
            if self.report_damage and isinstance(error, _DAMAGE_ERRORS + _FILE_ERRORS):
                logger.error("the PostgreSQL primary has damaged data: %s", error.args[0])
                await self.report_damage(error, host_index)
                raise StoreUnavailableError(f"PostgreSQL failed: {error.args[0]}") from error
            if isinstance(error, _PERMANENT_ERRORS) and not _is_file_access_error(error):
                raise StorePermanentError(f"PostgreSQL failed: {error.args[0]}") from error
            if isinstance(error, failures):
                raise StoreUnavailableError(f"PostgreSQL failed: {error!r}") from error
            raise
        self._idle_connections.append((connection, time.monotonic()))

    async def probe_hosts(self, query: str, *arguments: object) -> list[str]:
        """Run `query` on each host that answers. Return its report of damage, or an empty text."""

        async def probe_host(index: int) -> str | None:
            try:
                connection = await self._connect(index)
                try:
                    await connection.execute(query, *arguments, timeout=OPERATION_TIMEOUT_S)
                finally:
                    connection.terminate()
            except _DAMAGE_ERRORS as error:
                return str(error.args[0])
            except CONNECTION_ERRORS:
                return None
            return ""

        answers = await asyncio.gather(*map(probe_host, range(len(self.host_urls))))
        return [answer for answer in answers if answer is not None]

    async def close(self) -> None:
        # If cancelled just after its TCP handshake, asyncpg leaves an unretrieved exception behind.
        self._is_closing = True
        if self._monitors:
            await asyncio.wait(self._monitors, timeout=CLOSE_TIMEOUT_S)
        for monitor in self._monitors:
            monitor.cancel()
        await asyncio.gather(*self._monitors, return_exceptions=True)
        self._set_primary(None)
        await asyncio.sleep(0)  # The transports close their sockets in the next iteration.

    async def _confirm_operation(self, connection: asyncpg.Connection) -> None:
        """A reload can release a commit that waits for a standby, without any warning.

        A session applies the reload only at its next statement, so no procedure can check it.
        """
        [(configured_at, awaited_flush, _)] = await connection.fetch(_CONFIRMATION_QUERY)
        if configured_at != self._configured_at.get(connection):
            self._discard_idle_connections(0)  # Each of them would fail one further operation.
            raise StoreUnavailableError("PostgreSQL reloaded its configuration")
        if awaited_flush:
            await self._standby_positions.wait_for_flush(*awaited_flush)
            if connection not in self._connections:  # The positions can be of another timeline.
                raise StoreUnavailableError("the PostgreSQL primary changed")

    def _discard_idle_connections(self, min_idle_s: float) -> None:
        connections = self._idle_connections
        while connections and time.monotonic() - connections[0][1] >= min_idle_s:
            self._discard_connection(connections.popleft()[0])

    async def _take_connection(self) -> asyncpg.Connection:
        self._discard_idle_connections(MAX_IDLE_S)
        while connections := self._idle_connections:
            # A new connection would stall a burst: it authenticates, and compiles every procedure.
            is_aging = time.monotonic() - connections[0][1] >= MAX_IDLE_S / 2
            connection, _ = connections.popleft() if is_aging else connections.pop()
            if not connection.is_closed():
                return connection
            self._discard_connection(connection)
        index = await self.wait_for_primary()
        try:
            connection = await self._connect(index)
        except CONNECTION_ERRORS as error:
            raise StoreUnavailableError(f"cannot connect to PostgreSQL: {error!r}") from error
        if index != self._primary_index:
            connection.terminate()
            raise StoreUnavailableError("the PostgreSQL primary changed")
        connection.add_log_listener(self._record_warning)
        self._connections.add(connection)
        self._has_connected = True
        return connection

    async def wait_for_primary(self) -> int:
        """Return the index of the primary in `host_urls`."""
        if not self._monitors:
            self._monitors = [
                asyncio.create_task(self._monitor_host(index))
                for index in range(len(self.host_urls))
            ]
        with suppress(TimeoutError):
            async with asyncio.timeout(PRIMARY_WAIT_S):
                await self._has_primary.wait()
        if self._primary_index is not None:
            return self._primary_index
        errors = [e for e in self._errors.values() if isinstance(e, _CONFIGURATION_ERRORS)]
        # After the start, such an error from only some hosts can mean that they are being rebuilt.
        if len(errors) >= (len(self.host_urls) if self._has_connected else 1):
            raise StorePermanentError(f"cannot connect to PostgreSQL: {errors[0]}") from errors[0]
        raise StoreUnavailableError(
            f"no PostgreSQL primary is reachable; errors by host index: {self._errors}"
        )

    async def _connect(self, index: int) -> asyncpg.Connection:
        connection = await asyncpg.connect(
            self.host_urls[index],
            password=self._password,
            timeout=RESPONSE_TIMEOUT_S,
            target_session_attrs=SessionAttribute.any,
            server_settings=self._settings,
        )
        if connection.get_server_version().major >= 17:  # Earlier versions reject the parameter.
            try:
                await connection.execute("SET transaction_timeout = 0", timeout=RESPONSE_TIMEOUT_S)
            except BaseException:
                connection.terminate()
                raise
        return connection

    async def _monitor_host(self, index: int) -> None:
        while not self._is_closing:
            try:
                await self._poll_host(index)
            except (*CONNECTION_ERRORS, ValueError) as error:
                self._errors[index] = error
                self._record_timeline(index, None)
                self._standby_positions.record_flush(index, None)
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_host(self, index: int) -> None:
        connection = await self._connect(index)
        self._errors.pop(index, None)
        resolution_deadline = time.monotonic() + RESOLUTION_INTERVAL_S
        try:
            while not self._is_closing:
                [(timeline, flush_lsn)] = await connection.fetch(
                    _POSITION_QUERY, timeout=RESPONSE_TIMEOUT_S
                )
                self._record_timeline(index, timeline)
                self._standby_positions.record_flush(index, flush_lsn)
                if self._primary_index is None and time.monotonic() >= resolution_deadline:
                    return
                has_primary = self._primary_index is not None
                interval_s = STABLE_POLL_INTERVAL_S if has_primary else POLL_INTERVAL_S
                delay_s = compute_aligned_delay_s(interval_s)
                await self._standby_positions.wait_for_next_poll(index, delay_s)
        finally:
            connection.terminate()

    def _record_timeline(self, index: int, timeline: str | None) -> None:
        if timeline is None:
            self._timelines.pop(index, None)
        else:
            self._timelines[index] = int(timeline, 16)
        primary_index = max(self._timelines, key=self._timelines.__getitem__, default=None)
        if primary_index != self._primary_index:
            logger.info("index of the PostgreSQL primary in the store URL: %s", primary_index)
            self._set_primary(primary_index)

    def _set_primary(self, index: int | None) -> None:
        self._primary_index = index
        self._idle_connections.clear()
        for connection in list(self._connections):
            self._discard_connection(connection)
        if index is None:
            self._has_primary.clear()
        else:
            self._has_primary.set()

    def _discard_connection(self, connection: asyncpg.Connection) -> None:
        connection.terminate()
        self._connections.discard(connection)
        self._warnings.pop(connection, None)
        self._configured_at.pop(connection, None)

    def _record_warning(self, connection: object, message: asyncpg.PostgresLogMessage) -> None:
        """Only a warning about the replication wait, or of unknown origin, fails its operation."""
        source_file = message.server_source_filename
        if source_file in ("syncrep.c", None):
            if connection in self._connections:
                self._warnings[connection] = str(message)
        elif source_file not in self._logged_warning_sources:
            self._logged_warning_sources.add(source_file)
            logger.warning("PostgreSQL warned: %s", message)
