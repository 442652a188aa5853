"""The configuration of Patroni and, through it, of PostgreSQL."""

import shlex
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec

from plas.deploy.member.context import LOOPBACK, SUPERUSER, MemberContext
from plas.runtime.config import ConfigError
from plas.runtime.ports import join_address
from plas.store.postgres.replication import DAMAGE_REPORT_NAME, REPLICATION_ROLE

SCOPE = "plas"
LEADER_KEY = f"/service/{SCOPE}/leader"
CONFIG_KEY = f"/service/{SCOPE}/config"

# A hook blocks until the supervisor allows the step. It imports nothing slow.
_HOOK = (
    "import _socket, sys; s = _socket.socket(_socket.AF_UNIX); s.connect('\\0' + sys.argv[1]); "
    "sys.exit(s.recv(1) != b'y')"
)

# docs/store.md explains those that an operator is likely to change.
_TUNING_PARAMETERS: dict[str, str | int] = {
    "max_connections": 300,
    # Commits append, so they reuse few pages. The background writer keeps buffers free for them.
    "shared_buffers": "256MB",
    "bgwriter_delay": "20ms",
    "bgwriter_lru_maxpages": 1000,
    "bgwriter_lru_multiplier": 4,
    "wal_buffers": "64MB",
    "wal_init_zero": "off",
    "max_wal_size": "4GB",
    "checkpoint_timeout": "5min",
    "wal_keep_size": "512MB",
    "max_slot_wal_keep_size": "8GB",
    "wal_retrieve_retry_interval": "100ms",
    "wal_receiver_status_interval": "1s",
    "wal_receiver_timeout": "5s",
    "wal_sender_timeout": "15s",
    # The first vacuum after the start of a checkpoint logs each new page of `results` whole, and
    # commits wait behind those pages in the replication stream. Small, slow vacuums bound the wait.
    # At half this limit, a vacuum that has fallen behind 20,000 calls/s never catches up.
    "autovacuum_naptime": "1s",
    "autovacuum_vacuum_cost_limit": 200,
    "tcp_keepalives_idle": 10,
    "tcp_keepalives_interval": 5,
    "tcp_keepalives_count": 3,
    "log_checkpoints": "off",
}


def format_standby_names(names: Iterable[str]) -> str:
    """Return a `synchronous_standby_names`. For no names, it makes every commit wait."""
    return "ANY 1 ({})".format(", ".join(f'"{name}"' for name in sorted(names) or ["no standby"]))


_REQUIRED_PARAMETERS = {
    "synchronous_standby_names": format_standby_names([]),  # The primary's supervisor adds names.
    "synchronous_commit": "on",
    "fsync": "on",
    "full_page_writes": "on",
    "wal_level": "replica",
    # A restart without Patroni would bring a primary back without an election, on any files.
    "restart_after_crash": "off",
    "unix_socket_directories": "",
    "log_error_verbosity": "terse",  # The details of an error can quote a row.
}


def build_cluster_settings(context: MemberContext) -> dict[str, Any]:
    """Return the settings that Patroni reads from etcd."""
    overrides = context.config.postgres_parameters
    if conflicts := sorted(_REQUIRED_PARAMETERS.keys() & {name.lower() for name in overrides}):
        raise ConfigError(f"`postgres_parameters` cannot set {conflicts}")
    return {
        # Supervisors move the leader key, and quorum commit fences a deposed primary. A short lease
        # would add nothing but a demotion whenever etcd is slow.
        "ttl": 3600,
        "retry_timeout": 1790,  # After this time without an etcd quorum, Patroni demotes a primary.
        "primary_start_timeout": 0,  # A crashed primary starts as a standby.
        "loop_wait": 1,
        "member_slots_ttl": 0,
        "postgresql": {
            "use_pg_rewind": True,
            "parameters": {**_TUNING_PARAMETERS, **overrides, **_REQUIRED_PARAMETERS},
        },
    }


def check_parameters(context: MemberContext) -> None:
    """Reject a name or value in `postgres_parameters` that Patroni would silently drop."""
    # PostgreSQL parses its options before it fails on the data directory.
    command = [f"{context.postgres_bin_directory}/postgres", "-C", "port", "-D", "/dev/null/none"]
    command += [f"--{name}={value}" for name, value in context.config.postgres_parameters.items()]
    output = subprocess.run(command, env={}, capture_output=True, text=True).stderr
    if message := output.partition("FATAL:")[2].partition("\n")[0].strip():
        raise ConfigError(f"`postgres_parameters`: {message}")


def write_patroni_config(
    context: MemberContext, promotion_socket_name: str, rewind_socket_name: str
) -> Path:
    """Write the member's own settings. JSON is valid YAML."""
    member = context.member
    certificate, authority = str(context.certificate_path), str(context.authority_path)
    postgres_address = join_address(member.host, member.postgres_port)
    rest_address = join_address(LOOPBACK, member.patroni_port)
    hba_type = "hostssl" if context.config.tls else "host"
    settings = {
        "scope": SCOPE,
        "name": member.name,
        "log": {"deduplicate_heartbeat_logs": True},
        # Patroni would elect a member on an old disk. The supervisors choose the leader instead.
        "tags": {"nofailover": True},
        "watchdog": {"mode": "off"},
        "restapi": {
            "listen": rest_address,
            "connect_address": rest_address,
            "certfile": certificate,
            "cafile": authority,
            "verify_client": "required",
        },
        "ctl": {"certfile": certificate, "cacert": authority},
        "etcd3": {
            "hosts": [join_address(LOOPBACK, member.etcd_client_port)],
            "use_proxies": True,
            "protocol": "https",
            "cert": certificate,
            "key": certificate,
            "cacert": authority,
        },
        "postgresql": {
            "listen": postgres_address,
            "connect_address": postgres_address,
            "data_dir": str(context.postgres_directory),
            "bin_dir": str(context.postgres_bin_directory),
            "bin_name": {
                "pg_basebackup": str(_write_basebackup_script(context)),
                "pg_rewind": str(_write_rewind_script(context, rewind_socket_name)),
                "postgres": str(_write_postgres_script(context)),
            },
            "pgpass": str(context.run_directory / "pgpass"),
            "authentication": {
                "superuser": _build_login(context, SUPERUSER),
                "replication": _build_login(context, REPLICATION_ROLE),
            },
            "pg_hba": [
                f"{hba_type} {database} all all scram-sha-256"
                for database in ("all", "replication")
            ],
            "basebackup": {"checkpoint": "fast"},
            "pre_promote": _format_hook(promotion_socket_name),
            "parameters": write_tls_parameters(context),
        },
    }
    path = context.run_directory / "patroni.yaml"
    return context.write_private_file(path, msgspec.json.encode(settings))


def _build_login(context: MemberContext, role: str) -> dict[str, str]:
    login = {"username": role, **context.get_login(role)}
    if context.config.tls and context.member.host == LOOPBACK:
        # Patroni connects to this address as `localhost`, which the certificate need not name.
        login["sslmode"] = "verify-ca"
    return login


def _format_hook(socket_name: str) -> str:
    return shlex.join([sys.executable, "-I", "-S", "-c", _HOOK, socket_name])


def _write_postgres_script(context: MemberContext) -> Path:
    """Skip Patroni's crash recovery in single-user mode, which appends up to a segment of WAL.

    An old or damaged disk would then outrank intact ones. A standby recovers without writing WAL,
    and pg_rewind runs its own recovery. For the same reason, a primary can restart as one only
    after a clean shutdown.
    """
    directory = shlex.quote(str(context.postgres_bin_directory))
    script = f"""\
case $1,$3 in
--single,*) exit ;;
-D,--config-file=*)
    [ -e "$2/standby.signal" ] || {directory}/pg_controldata "$2" | grep -q 'state: *shut down$'
esac
exec {directory}/postgres "$@"
"""
    return _write_script(context, "postgres", script)


def _write_basebackup_script(context: MemberContext) -> Path:
    """Tell the source that its data is damaged. Its statistics omit a file's only damaged page."""
    directory = shlex.quote(str(context.postgres_bin_directory))
    script = f"""\
output=$({directory}/pg_basebackup "$@" 2>&1) && code=0 || code=$?
printf '%s\\n' "$output"
for argument; do
    case $argument in --dbname=*) source=$argument; esac
done
case $output in *"checksum verification fail"* | *"ERROR:  could not read file"*)
    PGAPPNAME={DAMAGE_REPORT_NAME} {directory}/psql -XAt "$source" -c "SELECT pg_sleep(1)"
esac
exit $code
"""
    return _write_script(context, "pg_basebackup", script)


def _write_rewind_script(context: MemberContext, socket_name: str) -> Path:
    """Wrap pg_rewind, which leaves no sign that it was interrupted."""
    program = shlex.quote(str(context.postgres_bin_directory / "pg_rewind"))
    marker = shlex.quote(str(context.rewind_marker_path))
    directory = shlex.quote(str(context.state_directory))
    script = f"""\
[ "$1" != --help ] || exec {program} --help
{_format_hook(socket_name)}
set -C
: > {marker}
sync {directory}
{program} "$@"
mv -f {marker} {shlex.quote(str(context.replay_marker_path))}
sync {directory}
"""
    return _write_script(context, "pg_rewind", script)


def _write_script(context: MemberContext, name: str, script: str) -> Path:
    """Return a program that runs `script`. The data directory can be mounted `noexec`."""
    path = context.run_directory / name
    context.write_private_file(path.with_suffix(".sh"), script.encode())
    path.symlink_to(Path(__file__).resolve().with_name("script_launcher.sh"))
    return path


def write_tls_parameters(context: MemberContext) -> dict[str, str]:
    tls = context.config.tls
    if tls is None:
        return {"ssl": "off"}
    # PostgreSQL accepts only a key file that is private to its own user.
    content = Path(tls.certificate_file).read_bytes() + b"\n" + Path(tls.key_file).read_bytes()
    path = str(context.write_private_file(context.run_directory / "postgres.pem", content))
    return {"ssl": "on", "ssl_cert_file": path, "ssl_key_file": path}
