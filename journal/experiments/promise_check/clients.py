"""Clients of the four APIs over plain HTTP. Each request and its reply is one line of history."""

import asyncio
import itertools
import json
import time

import aiohttp

from .fleet import SIMULATED_MODELS
from .mock_server import extend_digest, hash_text

PATHS = {"chat": "/v1/chat/completions", "responses": "/v1/responses", "messages": "/v1/messages"}
FUNCTION = {"name": "run", "parameters": {"type": "object"}}
TOOLS = {
    "chat": {"type": "function", "function": FUNCTION},
    "responses": {"type": "function"} | FUNCTION,
    "messages": {"name": "run", "input_schema": {"type": "object"}},
}
RESPONSE_DELTAS = {
    "response.output_text.delta": "text",
    "response.reasoning_text.delta": "reasoning",
    "response.function_call_arguments.delta": "arguments",
}
SESSION_HEADER = "X-Session-Id"


def parse_event(api, event, reply):
    """Add one stream event or unstreamed body to `reply`."""
    kind = event.get("type", "")
    envelope = event.get("response") or event.get("message") or event
    if event.get("error") or kind in ("error", "response.failed"):
        reply["error"] = event.get("error") or event.get("response", {}).get("error") or event
        return
    if envelope.get("model"):
        reply |= {"reported_model": envelope["model"], "response_id": envelope["id"]}
    if api == "chat":
        for choice in event["choices"]:
            part = choice.get("delta") or choice.get("message") or {}
            reply["text"] += part.get("content") or ""
            reply["tool_ids"] += [c["id"] for c in part.get("tool_calls") or () if c.get("id")]
            reply["reasoning"] += part.get("reasoning_content") or ""
            for call in part.get("tool_calls") or ():
                reply["arguments"] += call["function"].get("arguments") or ""
            reply["is_done"] |= bool(choice.get("finish_reason"))
    elif api == "messages":
        for block in event.get("content") or [event.get("content_block") or event.get("delta", {})]:
            reply["text"] += block.get("text", "")
            reply["reasoning"] += block.get("thinking", "")
            reply["arguments"] += block.get("partial_json", "")
            if block.get("input"):
                reply["arguments"] += json.dumps(block["input"], separators=(",", ":"))
            reply["tool_ids"] += [block["id"]] if block.get("type") == "tool_use" else []
        reply["is_done"] |= kind in ("message", "message_stop")
    elif kind in RESPONSE_DELTAS:
        reply[RESPONSE_DELTAS[kind]] += event["delta"]
    elif kind in ("", "response.completed", "response.incomplete"):
        output, reply["is_done"] = (
            envelope["output"],
            envelope["status"].endswith(("complete", "completed")),
        )
        reply["tool_ids"] = [item["call_id"] for item in output if "call_id" in item]
        parts = [part for item in output for part in item.get("content") or ()]
        texts = {
            "text": "".join(part["text"] for part in parts if part["type"] == "output_text"),
            "reasoning": "".join(part["text"] for part in parts if part["type"] != "output_text"),
            "arguments": "".join(item.get("arguments", "") for item in output),
        }
        reply |= {"final_texts": texts} if kind else texts


def build_input(api, text, tool_id):
    if not tool_id:
        return {"role": "user", "content": text}
    block = {"type": "tool_result", "tool_use_id": tool_id, "content": text}
    return {
        "responses": {"type": "function_call_output", "call_id": tool_id, "output": text},
        "chat": {"role": "tool", "tool_call_id": tool_id, "content": text},
        "messages": {"role": "user", "content": [block]},
    }[api]


def build_answer(api, text, tool_id):
    message = {"role": "assistant", "content": text}
    if tool_id and api == "chat":
        function = {"name": "run", "arguments": "{}"}
        message["tool_calls"] = [{"id": tool_id, "type": "function", "function": function}]
    elif tool_id:
        block = {"type": "tool_use", "id": tool_id, "name": "run", "input": {}}
        message["content"] = [{"type": "text", "text": text}, block]
    return message


async def map_bounded(function, values, worker_count=32):
    iterator = iter(values)

    async def run_worker():
        for value in iterator:
            await function(value)

    await asyncio.gather(*(run_worker() for _ in range(worker_count)))


class Clients:
    def __init__(self, random, record_event, session, fleet):
        self.random, self.record_event, self.session, self.fleet = (
            random,
            record_event,
            session,
            fleet,
        )
        self.counter, self.is_stopping, self.models = itertools.count(1), False, ["large", "alias"]
        self.programs = {}
        """By tenant and ID, the time of the last use and the session header."""
        self.repeatable_requests = []

    async def send_request(
        self, tenant, method, path, body=None, headers=None, timeout_s=14, **labels
    ):
        api, headers = labels.setdefault("api", None), headers or {}
        reply = {"status": 0}
        if api:
            reply |= {
                "text": "",
                "reasoning": "",
                "arguments": "",
                "tool_ids": [],
                "is_done": False,
            }
        started_at, gateway = time.time(), self.random.choice(self.fleet.list_nodes("gw"))
        total_s = timeout_s if timeout_s < 3 else None
        try:
            async with self.session.request(
                method,
                f"http://{gateway.address}:8000{path}",
                json=body,
                headers=headers | {"Authorization": f"Bearer key-{tenant}"},
                timeout=aiohttp.ClientTimeout(total=total_s, sock_read=timeout_s, sock_connect=1),
            ) as response:
                if api and response.status == 200:
                    program, call = map(response.headers.get, ("X-Program-Id", "X-Call-Id"))
                    reply |= {"status": 200, "program": program, "call": call}
                    self.record_use(tenant, program, headers)
                    if body and body["stream"]:
                        async for line in response.content:
                            if line.startswith(b"data: {") and line.endswith(b"\n"):
                                parse_event(api, json.loads(line[6:]), reply)
                        reply["has_clean_end"] = True
                    else:
                        parse_event(api, await response.json(), reply)
                else:
                    reply |= {"body": await response.json(), "status": response.status}
                    reply["retry_after"] = response.headers.get("Retry-After")
        except (aiohttp.ClientError, OSError) as error:
            reply["exception"] = type(error).__name__
        self.record_event(
            kind="request",
            tenant=tenant,
            method=method,
            path=path,
            headers=headers,
            start=started_at,
            gateway=gateway.name,
            **labels,
            **reply,
        )
        return reply

    def record_use(self, tenant, program, headers):
        if program:
            session = {name: value for name, value in headers.items() if name == SESSION_HEADER}
            self.programs[tenant, program] = (time.time(), session)

    async def retry_request(self, tenant, method, path, body=None, headers=None, **labels):
        """Resend after an unknown outcome, and sometimes after a rejection."""
        random = self.random
        for attempt in itertools.count():
            marker = {"x-stainless-retry-count": str(attempt)} if labels.get("is_marked") else {}
            timeout_s = random.choice((14, 45, 90)) if body else 14
            if attempt == 0 and random.random() < 0.1:
                timeout_s = random.uniform(0.005, 0.6)
            reply = await self.send_request(
                tenant, method, path, body, (headers or {}) | marker, timeout_s, **labels
            )
            error = str(reply.get("error") or reply.get("body"))
            if reply["status"] == 429 or "program_rejected" in error or "at_capacity" in error:
                await asyncio.sleep(1)
                if random.random() < 0.6 or self.is_stopping:
                    return reply
            elif reply["status"] not in (0, 503) and (
                reply["status"] != 200
                or reply.get("is_done", True)
                or any(word in error for word in ("call_failed", "deleted", "invalid_request"))
                or (attempt > 20 and reply.get("error"))
            ):
                return reply
            await asyncio.sleep(random.uniform(0.02, 0.5) * min(1 + attempt, 4))

    def build_operation(self, model, tier, api=None, has_tool=False):
        """Return the labels, the text and the common body fields of a new call."""
        random, operation = self.random, next(self.counter)
        token_count = random.choice((4, 4, 4, 10, 10, 30, 30, 100, 100, 400))
        is_greedy = random.random() < 0.5
        text = f"op={operation} n={token_count} tool={int(has_tool)} greedy={int(is_greedy)} "
        text += "x" * random.choice((10, 10, 300, 300, 3000, 3000, 30000))
        body = {"model": model} | tier
        if model in SIMULATED_MODELS:
            name = "max_output_tokens" if api == "responses" else "max_tokens"
            body |= {name: token_count, "ignore_eos": True}
        elif api == "messages" or random.random() < 0.5:
            body["max_output_tokens" if api == "responses" else "max_tokens"] = 4000
        body |= {"temperature": 0} if is_greedy else {}
        labels = {"operation": operation, "token_count": token_count, "model": model}
        return labels | {"is_flex": bool(tier), "text_digest": hash_text(text)}, text, body

    def choose_tier(self):
        is_flex = self.fleet.has_batch_tenant and self.random.random() < 0.15
        return {"service_tier": "flex"} if is_flex else {}

    async def sleep_between_calls(self):
        """The longest delay lets a program leave its shard's memory."""
        await asyncio.sleep(self.random.choice([0] * 12 + [0.05, 0.3] * 4 + [10]))

    async def end_program(self, tenant, program, headers):
        """Tenant `a` deletes nothing, so that its usage can be compared with its results."""
        choice, path = self.random.random(), f"/v1/programs/{program}"
        if choice < 0.25 and tenant != "a":
            await self.retry_request(tenant, "DELETE", path, None, headers)
        elif choice < 0.5:
            await self.retry_request(tenant, "POST", f"{path}/finish", None, headers)
        elif choice < 0.6:
            await self.retry_request("b" if tenant == "a" else "a", "GET", path, is_foreign=True)

    async def run_native_program(self, tenant):
        random, is_old_release = self.random, self.fleet.is_old_release
        program, call_ids, tier = f"p{next(self.counter)}", [], self.choose_tier()
        model, path = random.choice(self.models), f"/v1/programs/{program}"
        has_session = not is_old_release and random.random() < 0.4
        session = {SESSION_HEADER: f"s{tenant}{random.randrange(40)}"} if has_session else {}

        def send(method, suffix, body=None, **labels):  # Only the first call needs the session.
            headers = session if not call_ids or random.random() < 0.7 else {}
            return self.retry_request(tenant, method, path + suffix, body, headers, **labels)

        for _ in range(min(8, int(random.paretovariate(1.1)))):
            first_index = len(call_ids)
            for _ in range(random.choice((1, 1, 2, 3, 6))):
                if not is_old_release and random.random() < 0.2:
                    model = random.choice(self.models)
                labels, text, body = self.build_operation(model, tier)
                parent = random.choice([None, *call_ids[-3:], *call_ids[-1:]])
                depends_on = random.sample(call_ids, min(len(call_ids), random.choice((0, 0, 2))))
                body |= {"messages": [{"role": "user", "content": text}], "depends_on": depends_on}
                body |= {"parent": parent} if parent else {}
                labels |= {"parent": parent, "dependencies": depends_on + [parent] * bool(parent)}
                call_id = f"c{labels['operation']}"
                suffix = f"/calls/{call_id}?wait_s={random.choice((0, 0, 1, 10))}"
                self.record_use(tenant, program, session)
                if (await send("PUT", suffix, body, **labels))["status"] not in (200, 202):
                    return
                call_ids.append(call_id)
                if len(text) < 5000:
                    arguments = (tenant, "PUT", path + suffix, body, random.choice((session, {})))
                    self.repeatable_requests.append((arguments, labels))
            if random.random() < 0.1:
                await send("POST", f"/calls/{random.choice(call_ids[first_index:])}/cancel")
            if random.random() < 0.08 or self.is_stopping:
                break
            for call_id in call_ids[first_index:]:
                while (await send("GET", f"/calls/{call_id}?wait_s=10"))["status"] == 202:
                    self.record_use(tenant, program, session)
            await send("GET", random.choice(("", "", "/results")))
            await self.sleep_between_calls()
        await self.end_program(tenant, program, session)

    async def run_conversation(self, tenant):
        random, conversation = self.random, next(self.counter)
        api, tier, model = (
            random.choice(list(PATHS)),
            self.choose_tier(),
            random.choice(self.models),
        )
        has_id, has_tools, is_marked = (random.random() < share for share in (0.5, 0.5, 0.6))
        has_twin = not has_id and random.random() < 0.3  # Another client sends equal requests.
        explicit, session = (
            {"X-Program-Id": f"v{conversation}"},
            {SESSION_HEADER: f"s{conversation}"},
        )
        headers = random.choice(({}, {}, explicit, session, session, explicit | session))
        is_program_per_turn = len(headers) == 2 and api != "responses" and random.random() < 0.5
        if is_shared := random.random() < 0.15:  # Concurrent conversations share a name.
            name = random.choice(("X-Program-Id", SESSION_HEADER))
            headers = {name: f"shared-{name[2]}{tenant}{int(time.time() / 20)}"}
        messages, previous_id, digest, tool_id, program, previous_call = (
            [],
            None,
            "",
            "",
            None,
            None,
        )
        responses = []
        for turn in range(min(12, int(random.paretovariate(1.1)) + 2)):
            model = random.choice(self.models) if random.random() < 0.2 else model
            has_tool = has_tools and model not in SIMULATED_MODELS and random.random() < 0.7
            labels, text, body = self.build_operation(model, tier, api, has_tool)
            digest = extend_digest(digest, "tool" if tool_id else "user", hash_text(text))
            messages = [*messages * (api != "responses"), build_input(api, text, tool_id)]
            body |= {"input" if api == "responses" else "messages": messages}
            body |= {"stream": random.random() < 0.65} | (
                {"tools": [TOOLS[api]]} if has_tools else {}
            )
            body |= {"previous_response_id": previous_id} if api == "responses" and turn else {}
            if is_program_per_turn and not is_shared and not tool_id:
                headers = headers | {"X-Program-Id": f"v{conversation}-{turn}"}
            call_header = {"X-Call-Id": f"k{labels['operation']}"} if has_id else {}
            arguments = (tenant, "POST", PATHS[api], body, headers | call_header)
            has_history = api == "responses" or list(headers) == [SESSION_HEADER]
            has_evidence = bool(tool_id or (turn and has_history and not has_tools))
            labels |= {
                "api": api,
                "conversation": conversation,
                "has_id": has_id,
                "is_marked": is_marked,
                "is_stream": body["stream"],
                "digest": digest,
                "continues_program": has_evidence and not is_shared and not has_twin,
                "previous_program": program,
                "previous_call": previous_call,
            }
            is_new_release = not self.fleet.is_old_release
            copy_count = 2 if (has_id or has_twin) and random.random() < 0.2 else 1
            labels["copy_count"] = copy_count
            requests = [self.retry_request(*arguments, **labels) for _ in range(copy_count)]
            reply = (await asyncio.gather(*requests))[0]
            if not reply.get("is_done"):
                return
            program, previous_call, previous_id = (
                reply["program"],
                reply["call"],
                reply["response_id"],
            )
            tool_id = "".join(reply["tool_ids"][:1])
            digest = extend_digest(digest, "assistant", hash_text(reply["text"]))
            messages = [*messages, build_answer(api, reply["text"], tool_id)]
            if has_id and len(text) < 5000:
                self.repeatable_requests.append((arguments, labels))
            if api == "responses" and is_new_release and not has_twin and random.random() < 0.3:
                arguments = (tenant, "GET", f"/v1/responses/{previous_id}", None, {})
                self.repeatable_requests.append((arguments, labels))
            if api == "responses" and is_new_release and tenant != "a" and not has_twin:
                if responses and random.random() < 0.3:  # The conversation must stay whole.
                    path, deletion = responses.pop(random.randrange(len(responses)))
                    await self.retry_request(tenant, "DELETE", path, **deletion)
                deletion = {"deleted_operation": labels["operation"], "program": program}
                responses.append((f"/v1/responses/{previous_id}", deletion))
            if random.random() < 0.3:
                await self.retry_request(tenant, "GET", f"/v1/programs/{program}")
            if self.is_stopping:
                break
            await self.sleep_between_calls()
        if not is_shared:
            await self.end_program(tenant, program, self.programs[tenant, program][1])

    async def repeat_request(self, entry):
        """One repeat in ten has another body, and must be refused."""
        (tenant, method, path, body, headers), labels = entry
        if body and self.random.random() < 0.1:
            body, labels = body | {"temperature": 0.5}, labels | {"is_altered": True}
        elif body and "stream" in body and not self.fleet.is_old_release:
            is_stream = self.random.random() < 0.5
            body, labels = body | {"stream": is_stream}, labels | {"is_stream": is_stream}
        await self.retry_request(tenant, method, path, body, headers, is_repeat=True, **labels)

    async def run_program(self, tenant):
        is_native = self.random.random() < 0.35
        await (self.run_native_program if is_native else self.run_conversation)(tenant)

    async def run_client(self):
        while not self.is_stopping:
            if self.random.random() < 0.4 and (entries := self.repeatable_requests):
                await self.repeat_request(
                    self.random.choice(entries[-self.random.choice((0, 200)) :])
                )
            else:
                await self.run_program(self.random.choice("aaabbcd"))

    async def read_program(self, key):
        """The state comes first, so the results hold every call that it counts as final."""
        tenant, path, sequence = key[0], f"/v1/programs/{key[1]}", 0
        state = await self.retry_request(tenant, "GET", path, is_final=True)
        while state["status"] == 200 and sequence < state["body"]["call_count"]:
            page_path = f"{path}/results?limit=1000&after={sequence}"
            page = await self.retry_request(tenant, "GET", page_path, is_final=True)
            if not (results := page["body"].get("results")):
                break
            sequence = results[-1]["sequence"]
