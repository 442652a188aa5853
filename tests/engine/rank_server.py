"""A mock of vLLM 0.33.0 with several data-parallel ranks behind one port."""

import itertools
import json
from collections import Counter, defaultdict

from aiohttp import web

from tests.engine.mock_server import MockServer

RANK_BLOCK_COUNT = 10_000


class RankServer(MockServer):
    def __init__(self, port, host="127.0.0.1"):
        super().__init__(port, host)
        self.model["owned_by"] = "vllm"
        self.labels = [0, 1, 2]
        """The ranks in the whole deployment. A request names an index of this list."""
        self.ignores_header = False
        self.missing_rank_error = None
        self.failed_ranks = set()
        self.ranks_by_task = defaultdict(list)
        """By the first message, the rank of each request."""
        self.running_counts = Counter()
        self.metrics_request_count = 0
        self._round_robin = itertools.count()

    async def _get_document(self, request):
        if request.path != "/metrics":
            return await super()._get_document(request)
        self.metrics_request_count += 1
        blocks = f'block_size="16",num_gpu_blocks="{RANK_BLOCK_COUNT * len(self.labels)}"'
        lines = ["# TYPE vllm:num_requests_running gauge"]
        for rank, label in enumerate(self.labels):
            lines += [
                f'vllm:cache_config_info{{{blocks},engine="{label}"}} 1.0',
                f'vllm:num_requests_running{{engine="{label}"}} {self.running_counts[rank]}',
                f'vllm:num_requests_waiting{{engine="{label}"}} 0',
                f'vllm:generation_tokens_total{{engine="{label}"}} {label}',
            ]
        return web.Response(text="\n".join(lines) + "\n")

    async def _create_completion(self, request):
        header, count = request.headers.get("X-data-parallel-rank"), len(self.labels)
        rank = next(self._round_robin) % count if self.ignores_header or not header else int(header)
        if rank >= count:
            message = f"data_parallel_rank {rank} is out of range [0, {count})."
            message = self.missing_rank_error or message
            return web.json_response({"error": {"message": message, "code": 400}}, status=400)
        if rank in self.failed_ranks:
            return web.json_response({"error": "the rank has failed"}, status=500)
        self.ranks_by_task[str(json.loads(await request.read())["messages"][0]["content"])] += [
            rank
        ]
        self.running_counts[rank] += 1
        try:
            return await super()._create_completion(request)
        finally:
            self.running_counts[rank] -= 1
