"""Runs nginx with one site."""

import socket

from tests.engine.helpers import wait_until


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def start_nginx(start_process, directory, site, port):
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    temporary_paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; user root; pid {directory}/nginx.pid; events {{}}\n"
        f"http {{ access_log off; {temporary_paths}\n{site} }}"
    )
    nginx = start_process("nginx", "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf")
    wait_until(lambda: nginx.poll() is not None or is_listening(port))
    assert nginx.returncode is None


def list_server_replacements(addresses):
    """Return the edits that enter the gateways at `addresses` in deploy/nginx.conf."""
    addresses = list(addresses)
    return {
        f"server 127.0.0.1:8000 {options};": "".join(f"server {a} {options};" for a in addresses)
        for options in ("max_fails=1 fail_timeout=5s", "max_fails=0")
    }
