"""What schedulers and members must agree on about the replicated store."""

import hmac
from collections.abc import Iterable
from urllib.parse import urlencode

from plas.runtime.config import ClusterConfig, ConfigError, StoreMemberSettings
from plas.runtime.ports import join_address
from plas.store.interface import StorePermanentError

REPLICATED_STORE = "postgres"
"""The value of `store` in a cell whose store consists of its `store_members`."""
MEMBER_COUNT = 3
CLIENT_ROLE = "plas"
REPLICATION_ROLE = "replicator"
DATABASE = "plas"
DAMAGE_REPORT_NAME = "plas_damage_report"
"""The `application_name` by which a scheduler tells the primary's supervisor of damaged data."""
MIN_MINOR_VERSIONS = {15: 13, 16: 9, 17: 5}
"""Just after its start, an earlier release can acknowledge a commit without a standby."""


def check_postgres_version(version_number: int) -> None:
    """`version_number` is the setting `server_version_num`."""
    major, minor = divmod(version_number, 10_000)
    if major < min(MIN_MINOR_VERSIONS) or minor < MIN_MINOR_VERSIONS.get(major, 0):
        expected = ", ".join("{}.{}".format(*version) for version in MIN_MINOR_VERSIONS.items())
        raise StorePermanentError(
            f"PostgreSQL has version {major}.{minor}, expected at least {expected} or 18"
        )


def get_members(config: ClusterConfig, cell: int) -> list[StoreMemberSettings]:
    settings = config.cells[cell]
    names = [member.name for member in settings.store_members]
    if settings.store != REPLICATED_STORE or not len(names) == len(set(names)) == MEMBER_COUNT:
        raise ConfigError(
            f'the replicated store of cell {cell} requires `store = "{REPLICATED_STORE}"` and '
            f"{MEMBER_COUNT} `store_members` with different names; found {names}"
        )
    if not config.secret:
        raise ConfigError("the replicated store requires `secret`, from which its passwords derive")
    return settings.store_members


def choose_first_primary(members: Iterable[StoreMemberSettings], cell: int) -> str:
    """Return the member that creates the database. Cells that share hosts take them in turn."""
    return sorted((member.host, member.name) for member in members)[cell % MEMBER_COUNT][1]


def derive_credential(config: ClusterConfig, cell: int, purpose: str) -> str:
    return hmac.digest(config.secret.encode(), f"store {cell} {purpose}".encode(), "sha256").hex()


def get_tls_parameters(config: ClusterConfig, authority_path: str = "") -> dict[str, str]:
    """Return the libpq parameters for a connection to a member."""
    if config.tls is None:
        return {"sslmode": "disable"}
    return {"sslmode": "verify-full", "sslrootcert": authority_path or config.tls.ca_file}


def build_client_url(config: ClusterConfig, cell: int, authority_path: str = "") -> str:
    """Return the members' multi-host URL. Its password is the credential for `CLIENT_ROLE`."""
    hosts = ",".join(
        join_address(member.host, member.postgres_port) for member in get_members(config, cell)
    )
    query = urlencode(get_tls_parameters(config, authority_path))
    return f"postgresql://{CLIENT_ROLE}@{hosts}/{DATABASE}?{query}"
