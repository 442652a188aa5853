"""A connection's output keeps its order while parts of it move to files."""

import asyncio
import os

from hypothesis import given, settings
from hypothesis import strategies as st

from plas.gateway.http.output_queue import OutputQueue

STEPS = st.lists(st.binary(max_size=30) | st.sampled_from(["take", "spool", "wait"]), max_size=30)


@settings(max_examples=100, derandomize=True, deadline=None)
@given(STEPS)
def test_queue_returns_its_input_and_counts_its_files(steps):
    async def run_steps():
        queue, expected, spooled_counts = OutputQueue(), bytearray(), []
        for step in (*steps, "wait", *["take"] * 200):
            if step == "take":
                previous_bytes, block = queue.file_bytes, queue.take_block(7)
                assert expected.startswith(block) and bool(block) == bool(expected)
                del expected[: len(block)]
                spooled_counts.append(queue.file_bytes - previous_bytes)
            elif step == "spool":
                queue.start_spooling(spooled_counts.append)
            elif step == "wait":
                while queue._writing is not None:
                    await asyncio.sleep(0.001)
            else:
                queue.append(step)
                expected += step
            files = [file for file in queue._files if file is not queue._writing]
            file_bytes = sum(os.fstat(file.fileno()).st_size for file in files)
            assert sum(spooled_counts) == queue.file_bytes == file_bytes
            assert queue.spooled_bytes == file_bytes - sum(file.tell() for file in files)
            assert queue.size_bytes == len(expected)
        assert not expected

    asyncio.run(run_steps())
