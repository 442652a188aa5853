"""A live cluster in front of several mock servers."""

from collections import Counter
from contextlib import ExitStack

from plas.client import Client
from tests.engine.helpers import build_request, wait_until
from tests.engine.mock_server import run_mock_server


class Fleet(ExitStack):
    def __init__(self, start_cluster):
        super().__init__()
        self.id_prefix = "p"
        self._start_cluster = start_cluster

    def create_servers(self, count):
        self.servers = [self.enter_context(run_mock_server()) for _ in range(count)]
        return self.servers

    def start(self, *options, engine_count=None):
        urls = [f"--server-url={server.url}" for server in self.servers]
        self.cluster = self._start_cluster(*urls, *options)
        self.client = self.enter_context(Client(self.cluster.url))
        self.wait_for_engines(engine_count or len(self.servers))

    def wait_for_engines(self, count):
        wait_until(lambda: self.client.get_cluster().engine_count == count)

    def submit_calls(self, count, prefix="", max_tokens=4):
        for index in range(count):
            request = build_request(f"task {index}", max_tokens)
            request.messages[:0] = [{"role": "system", "content": prefix}] if prefix else []
            self.client.submit_call(f"{self.id_prefix}{index}", "c0", request)

    def submit_calls_reaching(self, faulty, count, max_tokens):
        """Pause the other servers until `faulty` has a request: an idle fleet can avoid it."""
        for index in range(count):
            for server in self.servers:
                if server is not faulty:
                    server.token_limit = None if faulty.requests else 0
            request = build_request(f"task {index}", max_tokens)
            self.client.submit_call(f"{self.id_prefix}{index}", "c0", request)
            if index == count - 2:
                wait_until(lambda: faulty.requests)

    def wait_for_calls(self, count):
        calls = [
            self.client.wait_for_call(f"{self.id_prefix}{index}", "c0") for index in range(count)
        ]
        assert Counter(call.status for call in calls) == {"completed": count}
        return calls

    def read_engine_log(self):
        return "".join(path.read_text() for path in self.cluster.data_dir.rglob("engine*.log"))
