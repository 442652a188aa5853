"""A mock Kubernetes API server and a mock DNS server, which publish addresses on loopback."""

import json
import os
import queue
import random
import socketserver
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import dns.message
import dns.rcode
import dns.rdatatype
import dns.rrset

NAMESPACE, SELECTOR, TOKEN = "serving", "app=vllm", "service-account-token"


@contextmanager
def run_in_thread(server):
    with server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


def build_pod(address, is_ready=True, **metadata):
    conditions = [{"type": "Ready", "status": str(is_ready)}]
    return {
        "metadata": {"name": f"vllm-{address}", "resourceVersion": "1", **metadata},
        "status": {"podIP": address, "conditions": conditions},
    }


class ApiHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        api, url = self.server, urlsplit(self.path)
        query = dict(parse_qsl(url.query))
        request = (url.path, query["labelSelector"], self.headers["Authorization"])
        is_allowed = request == (
            f"/api/v1/namespaces/{NAMESPACE}/pods",
            SELECTOR,
            f"Bearer {TOKEN}",
        )
        status = 503 if api.is_failing else 200 if is_allowed else 403
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        if status != 200:
            self.write_line({"kind": "Status", "code": status})
        elif "watch" in query:
            with suppress(OSError):
                self.write_events(int(query["resourceVersion"]))
        else:
            with api.lock:
                pods, version = list(api.pods.values()), str(len(api.events))
            self.write_line({"metadata": {"resourceVersion": version}, "items": pods})

    def write_events(self, version):
        api, events = self.server, queue.Queue()
        with api.lock:
            for event in api.events[version:]:
                events.put(event)
            api.watches.append(events)
        while (event := events.get()) is not None:
            self.write_line(event)

    def write_line(self, value):
        self.wfile.write(json.dumps(value).encode() + b"\n")

    def log_message(self, *_arguments):
        pass


class MockApiServer(ThreadingHTTPServer):
    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), ApiHandler)
        self.pods, self.events, self.watches, self.lock = {}, [], [], threading.Lock()
        self.is_failing = False
        cluster, path = {"server": f"http://127.0.0.1:{self.server_port}"}, directory / "kubeconfig"
        kubeconfig = {
            "current-context": "mock",
            "contexts": [{"name": "mock", "context": {"cluster": "mock", "user": "mock"}}],
            "clusters": [{"name": "mock", "cluster": cluster}],
            "users": [{"name": "mock", "user": {"token": TOKEN}}],
        }
        path.write_text(json.dumps(kubeconfig))
        self.command_prefix = ["env", f"KUBECONFIG={path}"]

    def build_arguments(self, port):
        options = {"selector": SELECTOR, "namespace": NAMESPACE, "port": port}
        return [f"--server-{name}={value}" for name, value in options.items()]

    def add_address(self, address):
        self.send_event("ADDED", build_pod(address, is_ready=False))
        self.send_event("MODIFIED", build_pod(address))

    def remove_address(self, address):
        """A terminating pod stays ready until its containers have ended."""
        self.send_event("MODIFIED", build_pod(address, deletionTimestamp="2030-01-01T00:00:00Z"))

    def send_event(self, event_type, pod):
        with self.lock:
            self.pods[pod["metadata"]["name"]] = pod
            if event_type == "DELETED":
                del self.pods[pod["metadata"]["name"]]
            self.events.append({"type": event_type, "object": pod})
            for events in self.watches:
                events.put(self.events[-1])

    def set_failing(self, is_failing):
        """Also end the open watches, as an API server does when their version is too old."""
        self.is_failing, expiry = is_failing, {"reason": "Expired", "message": "old", "code": 410}
        with self.lock:
            while self.watches:
                (events := self.watches.pop()).put({"type": "ERROR", "object": expiry})
                events.put(None)

    def server_close(self):
        self.set_failing(True)
        super().server_close()


class DnsHandler(socketserver.BaseRequestHandler):
    def handle(self):
        data, connection = self.request
        response = dns.message.make_response(dns.message.from_wire(data), recursion_available=True)
        [question], addresses = response.question, list(self.server.addresses)
        if self.server.is_failing:
            response.set_rcode(dns.rcode.SERVFAIL)
        elif not addresses or question.name.to_text() != "vllm.test.":
            response.set_rcode(dns.rcode.NXDOMAIN)
        elif question.rdtype == dns.rdatatype.A:
            response.answer.append(dns.rrset.from_text(question.name, 0, "IN", "A", *addresses))
        connection.sendto(response.to_wire(), self.client_address)


class MockDnsServer(socketserver.UDPServer):
    """A command with `command_prefix` has it as the resolver, in a mount namespace of its own."""

    def __init__(self, directory):
        address = f"127.53.{os.getpid() % 256}.{random.randrange(1, 255)}"
        super().__init__((address, 53), DnsHandler)
        self.addresses, self.is_failing = set(), False
        (path := directory / "resolv.conf").write_text(f"nameserver {address}\n")
        script = 'mount --bind "$0" /etc/resolv.conf && exec "$@"'
        self.command_prefix = ["unshare", "--mount", "sh", "-c", script, str(path)]

    def build_arguments(self, port):
        return [f"--server-dns=http://vllm.test.:{port}"]

    def add_address(self, address):
        self.addresses.add(address)

    def remove_address(self, address):
        self.addresses.remove(address)

    def set_failing(self, is_failing):
        self.is_failing = is_failing
