"""The configuration file that every node of a fleet shares."""

import math
import os
import re
import tomllib
from hashlib import sha256
from pathlib import Path
from typing import Annotated, TypeVar
from urllib.parse import urlsplit

import msgspec

from plas.protocol.rpc import split_address
from plas.protocol.settings import (
    Limits,
    PolicySettings,
    PositiveFloat,
    PositiveInt,
    Settings,
    TenantSettings,
)
from plas.protocol.slots import CellEntry, SlotMap, build_initial_map

BatchPause = Annotated[float, msgspec.Meta(ge=0, le=0.05)]
ModelName = Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
MEDIA_HOSTS_VARIABLE = "PLAS_ALLOWED_MEDIA_HOSTS"
"""Adds to `auth.allowed_media_hosts`, which release 0.5.0 rejects during a rolling upgrade."""
_TENANT_PATTERN = re.compile(r"[^\x00-\x1f\x7f-\x9f]{1,256}")
_MEDIA_HOST_PATTERN = re.compile(r"\*|[\w.-]+|[0-9a-fA-F]*:[0-9a-fA-F]*:[0-9a-fA-F:.]*", re.ASCII)
KEY_HASH_PREFIX = "sha256:"


class ConfigError(Exception):
    """A setting or an argument is invalid. The command prints the message and exits."""


class TlsSettings(Settings, frozen=True):
    certificate_file: str
    key_file: str
    ca_file: str

    def __post_init__(self) -> None:
        # PostgreSQL and `plas status` open the files from another working directory.
        for field in self.__struct_fields__:
            msgspec.structs.force_setattr(self, field, str(Path(getattr(self, field)).absolute()))


def compute_key_digest(entry: str) -> bytes:
    """Return the SHA-256 digest of the key that `entry` holds, as plain text or as a hash."""
    if not entry.startswith(KEY_HASH_PREFIX):
        return sha256(entry.encode()).digest()
    digits = entry.removeprefix(KEY_HASH_PREFIX)
    if not re.fullmatch("[0-9a-fA-F]{64}", digits):
        raise ValueError(f"`{KEY_HASH_PREFIX}` in `auth` must be followed by 64 hexadecimal digits")
    return bytes.fromhex(digits)


class AuthSettings(Settings, frozen=True):
    """A key is given as plain text, or as `KEY_HASH_PREFIX` and its hexadecimal digest."""

    api_keys: dict[str, str] = {}
    """Maps each API key to its tenant. Authentication is off if this is empty."""
    operator_keys: list[str] = []
    allowed_hosts: list[str] = []
    """Host names, beside loopback, that a request can name while authentication is off."""
    allowed_media_hosts: list[str] = []
    """While authentication is on, a media URL must have one of these hosts. `*` allows any."""

    def __post_init__(self) -> None:
        if compute_key_digest("") in {
            *map(compute_key_digest, [*self.api_keys, *self.operator_keys])
        }:
            raise ValueError("`auth` contains an empty key")
        variable_hosts = os.environ.get(MEDIA_HOSTS_VARIABLE, "").replace(",", " ").split()
        hosts = [*dict.fromkeys(map(str.lower, [*self.allowed_media_hosts, *variable_hosts]))]
        for host in hosts:
            if not _MEDIA_HOST_PATTERN.fullmatch(host):
                raise ValueError(
                    f"an entry of `auth.allowed_media_hosts` or {MEDIA_HOSTS_VARIABLE} must be "
                    "`*`, or a host name or IP address without a scheme, port or wildcard, not "
                    f"{host[:100]!r}"
                )
        msgspec.structs.force_setattr(self, "allowed_media_hosts", hosts)
        tenants_by_digest: dict[bytes, str] = {}
        for key, tenant in self.api_keys.items():
            if tenants_by_digest.setdefault(compute_key_digest(key), tenant) != tenant:
                raise ValueError(f"a key of {tenant!r} in `auth.api_keys` has another tenant too")
            if not _TENANT_PATTERN.fullmatch(tenant):
                raise ValueError(
                    "a tenant in `auth.api_keys` must be 1 to 256 characters without control "
                    f"characters, not {tenant[:50]!r}"
                )

    def find_plain_operator_key(self) -> str | None:
        """Return a key that a local command can send."""
        return next((k for k in self.operator_keys if not k.startswith(KEY_HASH_PREFIX)), None)


class GatewaySettings(Settings, frozen=True):
    """Limits of one gateway process. Durations are in wall seconds."""

    outcome_timeout_s: PositiveFloat = 30.0
    """A request that no shard owner confirms for this long gets 503. Spans a store failover."""
    keep_alive_interval_s: PositiveFloat = 10.0
    drain_timeout_s: PositiveFloat = 120.0
    """After SIGTERM, open streams get this long to end."""
    transfer_timeout_s: PositiveInt = 60
    """For a client to send one request, or to resume reading a response."""
    idle_timeout_s: PositiveInt = 300
    connection_count: PositiveInt | None = None
    """Nine tenths of the limit on file descriptors if unset."""
    pending_request_count: PositiveInt = 200_000
    buffered_bytes: PositiveInt = 1024 * 1024 * 1024
    """Applies separately to incomplete uploads, to requests that are kept for a resend, and to
    those of open calls whose prompts are not stored."""
    unsent_bytes: PositiveInt = 256 * 1024 * 1024
    """Of responses that clients do not read. Beyond it, the longest blocked connections close."""
    response_start_timeout_s: PositiveFloat = 50.0
    """The longest wait of a stream for its first output, and of a long poll over HTTP/1.0, before
    the response starts. Proxies time out after 60 s of silence by default."""
    access_log: bool = False
    """Logs one line per request, without text. It is off because a line costs about 25 us of CPU
    time and 300 bytes of disk. Turn it on to audit or trace requests. See
    journal/gateway-limits.md."""
    omit_web_search: bool = False
    """Drops the `web_search` tool that Codex adds by default, instead of answering 400. It is off
    because the model then cannot search, and the client is not told. Turn it on if you cannot
    configure the clients. See journal/gateway-prompt-fidelity.md."""
    min_compressed_bytes: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """A call's new text is stored uncompressed if it is shorter. The store chooses the default."""


class ModelSettings(Settings, frozen=True):
    aliases: list[Annotated[str, msgspec.Meta(min_length=1, max_length=256)]] = []
    """Glob patterns of other names by which requests select the model."""
    retired: bool = False
    """The model admits no call, and its open calls are cancelled. Its results remain."""


Port = Annotated[int, msgspec.Meta(gt=0, lt=65536)]


class StoreMemberSettings(Settings, frozen=True):
    """One of the three members of a replicated store."""

    name: Annotated[str, msgspec.Meta(pattern=r"^[a-z0-9][a-z0-9-]{0,39}\Z")]
    host: str
    postgres_port: Port = 5432
    status_port: Port = 7432
    etcd_peer_port: Port = 2380
    etcd_client_port: Port = 2379
    """On loopback only, like `patroni_port`."""
    patroni_port: Port = 8008


class CellSettings(Settings, frozen=True):
    store: str = ""
    """`sqlite://HOST:PORT` for a `plas store` process, a PostgreSQL URL, or `postgres` for the
    replicated store that `store_members` lists."""
    schedulers: list[str] = []
    """`HOST:PORT` of some schedulers. They announce the others."""
    gateways: list[Annotated[str, msgspec.Meta(pattern=r"^https?://\S+\Z")]] = []
    """Base URLs, by which the SDK reaches the cell directly."""
    store_members: list[StoreMemberSettings] = []
    shard_count: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """The shards that `plas resize` gives the cell, if not the initial count. 0 retires it."""
    model: str = ""
    """A model that the whole fleet serves, like `ClusterConfig.model`."""


class ClusterConfig(Settings, frozen=True):
    cells: Annotated[list[CellSettings], msgspec.Meta(min_length=1)]
    shard_count: PositiveInt = 1
    """The number of shards per cell with which the fleet was created. It never changes."""
    initial_cell_count: PositiveInt | None = None
    """The number of cells with which the fleet was created, if cells have been added."""
    secret: str = ""
    """Authenticates nodes to each other."""
    fleet_id: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_.-]{0,64}\Z")] = ""
    """Nodes reject peers with another value. It tells apart a fleet and its restored copy, which
    must keep the `secret`."""
    time_scale: PositiveFloat = 1.0
    retention_s: PositiveFloat | None = None
    """Wall seconds for which a finished or idle program is kept. Unlimited if unset."""
    batch_pause_s: BatchPause = 0.0
    """Wall seconds for which a busy gateway or scheduler lets messages accumulate.

    0.004 saves a tenth of their CPU time. It is off because it adds 10 to 30 ms to each call. Turn
    it on if their cores matter more than that. See journal/wakeup-pacing.md.
    """
    policy: PolicySettings = PolicySettings()
    limits: Limits = Limits()
    auth: AuthSettings = AuthSettings()
    tenants: dict[str, TenantSettings] = {}
    model: Annotated[str, msgspec.Meta(max_length=256)] = ""
    """A served model that needs no entry in `models`. It replaces a fleet's only model.

    If the file names no model, the fleet's first engine does.
    """
    models: dict[ModelName, ModelSettings] = {}
    accepts_any_model_name: bool = True
    """Whether an only model that `models` omits answers every name. `plas up` sets this."""
    tls: TlsSettings | None = None
    postgres_parameters: dict[str, str | int] = {}
    """PostgreSQL settings of the replicated store, such as `shared_buffers`."""
    gateway: GatewaySettings = GatewaySettings()
    watch_files: bool = True
    """Whether a change of this file or of the TLS files applies without SIGHUP."""

    def get_min_compressed_bytes(self) -> int:
        """PostgreSQL is bound by its disks, and SQLite by the CPU. See journal/store-writes.md."""
        if self.gateway.min_compressed_bytes is not None:
            return self.gateway.min_compressed_bytes
        return 256 if any(cell.store.startswith("postgres") for cell in self.cells) else 8192

    def get_initial_cell_count(self) -> int:
        """In a file of release 0.3.0 or 0.4.0, the cells of further models are added cells."""
        names = [cell.model for cell in self.cells]
        added_cells = (cell for cell, name in enumerate(names) if name not in ("", names[0]))
        return self.initial_cell_count or (names[0] and next(added_cells, 0)) or len(names)

    def list_model_names(self) -> list[str]:
        """Return the served and the retired models."""
        cell_names = (cell.model for cell in self.cells if cell.shard_count != 0)
        return [*dict.fromkeys(filter(None, (self.model, *cell_names, *self.models)))]

    def list_retired_names(self) -> list[str]:
        return [name for name, model in self.models.items() if model.retired]

    def check_models(self) -> None:
        """Raise `ConfigError` unless a model is served, and each name means one model."""
        retired_names = set(self.list_retired_names())
        models_by_alias = {name: name for name in set(self.list_model_names()) - retired_names}
        if retired_names and not models_by_alias:
            raise ConfigError("every model in [models] is retired")
        for name, model in self.models.items():
            for alias in () if model.retired else model.aliases:
                if (other_name := models_by_alias.setdefault(alias, name)) != name:
                    raise ConfigError(f"{alias!r} names both models {other_name!r} and {name!r}")

    def get_shard_count(self, cell: int) -> int:
        """Return the number of shards that `cell` has once the fleet matches this file."""
        shard_count = self.cells[cell].shard_count
        return self.shard_count if shard_count is None else shard_count

    def build_cell_entries(self) -> dict[int, CellEntry]:
        return {
            index: CellEntry(self.get_shard_count(index), cell.schedulers, cell.gateways)
            for index, cell in enumerate(self.cells)
        }

    def build_initial_map(self) -> SlotMap:
        cells = self.cells[: self.get_initial_cell_count()]
        if len(cells) < self.get_initial_cell_count():
            raise ConfigError(
                f"initial_cell_count is {self.initial_cell_count}, but {len(cells)} cells are "
                "listed; keep a retired cell in the list, with shard_count = 0"
            )
        return build_initial_map(
            [CellEntry(self.shard_count, cell.schedulers, cell.gateways) for cell in cells]
        )


class LocalSettings(Settings, frozen=True):
    """The parts of the configuration file that `plas up --config` accepts."""

    batch_pause_s: BatchPause = 0.0
    auth: AuthSettings = AuthSettings()
    tenants: dict[str, TenantSettings] = {}
    models: dict[ModelName, ModelSettings] = {}
    gateway: GatewaySettings = GatewaySettings()
    limits: Limits = Limits()
    policy: PolicySettings = PolicySettings()
    postgres_parameters: dict[str, str | int] = {}
    tls: TlsSettings | None = None
    watch_files: bool = True


SettingsT = TypeVar("SettingsT", bound=Settings)


def load_settings(path: Path, settings_type: type[SettingsT]) -> SettingsT:
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        _check_value(table, "")
        return msgspec.convert(table, settings_type, str_keys=True)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"cannot load configuration file {path}: {error}") from error
    except RecursionError:
        raise ConfigError(f"cannot load configuration file {path}: it nests too deeply") from None


def _check_value(value: object, table_name: str) -> None:
    """Raise `ValueError` for a value that no message or command line can hold.

    The error names only the top-level key, because a lower one can be an API key.
    """
    if isinstance(value, dict):
        for key, item in value.items():
            _check_value(key, table_name or key)
            _check_value(item, table_name or key)
    elif isinstance(value, list):
        for item in value:
            _check_value(item, table_name)
    elif isinstance(value, str) and "\0" in value:
        raise ValueError(f"a name or string in {table_name!r} contains a NUL character")
    elif isinstance(value, int) and not -(1 << 63) <= value < 1 << 63:
        raise ValueError(f"an integer in {table_name!r} exceeds 64 bits")
    elif isinstance(value, float) and math.isnan(value):
        raise ValueError(f"a number in {table_name!r} is `nan`")


def load_config(path: Path) -> ClusterConfig:
    config = load_settings(path, ClusterConfig)
    for index, cell in enumerate(config.cells):
        members = (f"{member.host}:{member.status_port}" for member in cell.store_members)
        for key, parse, values in (
            ("schedulers", split_address, cell.schedulers),
            ("store_members", split_address, members),
            ("gateways", urlsplit, cell.gateways),
        ):
            try:
                for value in values:
                    parse(value)
            except ValueError as error:
                raise ConfigError(f"`{key}` of cell {index} in {path}: {error}") from error
    return config
