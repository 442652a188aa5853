"""What the tests of real servers with two data-parallel ranks share."""

from concurrent.futures import ThreadPoolExecutor

from plas.client import Client
from tests.engine.helpers import build_request, read_ledger, wait_until

PROGRAM_COUNT = 6


def check_follow_ups_hit_the_cache(cluster, output_tokens):
    def run_program(index):
        first = build_request(f"{index} " + "word " * 400, output_tokens)
        calls = [client.run_call(f"p{index}", "c0", first)]
        for number in range(1, 4):
            request = build_request("more", 2, parent=f"c{number - 1}")
            calls.append(client.run_call(f"p{index}", f"c{number}", request))
        return calls

    with Client(cluster.url) as client, ThreadPoolExecutor(PROGRAM_COUNT) as executor:
        assert client.get_cluster().engine_count == 2
        for first, *follow_ups in executor.map(run_program, range(PROGRAM_COUNT)):
            for call in follow_ups:
                assert call.usage.cached_tokens > 0.9 * first.usage.prompt_tokens, call
    wait_until(lambda: len({entry["engine"] for entry in read_ledger(cluster)}) == 2)
