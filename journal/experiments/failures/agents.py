"""Open-loop agents on the stock OpenAI client. Usage: agents.py NAME BASE_URL PROGRAMS_PER_S

The client keeps its default timeout and retries, and sends no header of plas. After an exception,
an agent resends its turn twice, 1 s apart, and then abandons its program. Each `create` call is one
line of NAME.calls.jsonl. SIGTERM records the open calls as `open`, and exits.
"""

import asyncio
import itertools
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

import openai
from mock_server import hash_messages

TOKEN_COUNTS, TURN_COUNTS, RESEND_COUNT = (8, 15, 22, 30, 75), (2, 3, 4, 5, 11), 2
NAME, BASE_URL, PROGRAM_RATE = sys.argv[1], sys.argv[2], float(sys.argv[3])
rng, counter, open_calls = random.Random(NAME), itertools.count(), {}
log_file = open(f"{NAME}.calls.jsonl", "a", buffering=1)  # noqa: SIM115


def record_progress(call):
    now = time.time()
    if now - call["progress_at"] > call["stall_s"]:
        call["stall_s"], call["stall_start"] = now - call["progress_at"], call["progress_at"]
    call["progress_at"] = now


def end_call(call, outcome, **fields):
    last_progress_at = call["progress_at"]
    record_progress(call)
    fields |= {"outcome": outcome, "end": time.time(), "progress_at": last_progress_at}
    log_file.write(json.dumps(call | fields) + "\n")


def is_expected_text(text, messages, token_count):
    """Return whether `text` is the whole output of one run for `messages`."""
    suffix = text.split()[0].rpartition(".")[2] if text else ""
    names = (hash_messages(messages)[-1], *range(1, token_count))
    return text == " ".join(f"{name}.{suffix}" for name in names)


async def stream_call(client, messages, token_count, **labels):
    """Return the reply's text, or None after an error."""
    now, parts, finish_reason = time.time(), [], None
    call = labels | {"start": now, "progress_at": now, "stall_s": 0, "stall_start": now}
    call["expected_tokens"], open_calls[id(call)] = token_count, call
    try:
        stream = await client.chat.completions.create(model="m", messages=messages, stream=True)
        call["program_id"] = stream.response.headers.get("x-program-id")
        call["retry_count"] = int(stream.response.request.headers["x-stainless-retry-count"])
        async with stream:
            async for chunk in stream:
                for choice in chunk.choices:
                    finish_reason = choice.finish_reason or finish_reason
                    if choice.delta.content:
                        parts.append(choice.delta.content)
                        call.setdefault("first_token_at", time.time())
                        record_progress(call)
    except Exception as error:
        status, code = getattr(error, "status_code", ""), getattr(error, "code", "") or ""
        end_call(
            call,
            "broken" if parts else "failed",
            error=f"{type(error).__name__} {status} {code}".strip(),
        )
        return None
    finally:
        del open_calls[id(call)]
    text = "".join(parts)
    if finish_reason and is_expected_text(text, messages, token_count):
        end_call(call, "completed", run=text.rpartition(".")[2])
        return text
    end_call(call, "wrong", error=f"finish_reason={finish_reason}", text=text)
    return None


async def run_program(client):
    program, messages = (
        f"{NAME}-{next(counter)}",
        [{"role": "system", "content": "Be brief. " * 400}],
    )
    for turn in range(rng.choice(TURN_COUNTS)):
        operation, token_count = f"{program}-{turn}", rng.choice(TOKEN_COUNTS)
        text = (
            f"op={operation} n={token_count} {rng.randbytes(rng.choice((200, 1000, 4000))).hex()}"
        )
        messages.append({"role": "user", "content": text})
        for resend in range(RESEND_COUNT + 1):
            labels = {"program": program, "turn": turn, "operation": operation, "resend": resend}
            if reply := await stream_call(client, messages, token_count, **labels):
                break
            await asyncio.sleep(1)
        else:
            return
        messages.append({"role": "assistant", "content": reply})
        await asyncio.sleep(rng.uniform(0, 0.5))


async def publish_open_calls():
    """Write the time of each open call's last progress, from which the rig detects a recovery."""
    while True:
        Path(f"{NAME}.tmp").write_text(
            json.dumps([call["progress_at"] for call in open_calls.values()])
        )
        os.replace(f"{NAME}.tmp", f"{NAME}.open.json")
        await asyncio.sleep(0.5)


def stop_agents():
    for call in open_calls.values():
        end_call(call, "open")
    os._exit(0)


async def run_agents():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop_agents)
    clients = [openai.AsyncOpenAI(base_url=BASE_URL, api_key="tenant-key") for _ in range(24)]
    tasks, due_at = {asyncio.create_task(publish_open_calls())}, time.monotonic()
    while True:
        due_at += rng.uniform(0.5, 1.5) / PROGRAM_RATE
        await asyncio.sleep(due_at - time.monotonic())
        tasks.add(task := asyncio.create_task(run_program(rng.choice(clients))))
        task.add_done_callback(tasks.discard)


asyncio.run(run_agents())
