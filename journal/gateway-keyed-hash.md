# Prompt keys that cannot collide

## Problem

A gateway sends a conversation's last turn and a key of the rest, and the scheduler prepends the
stored prompt that has this key. With unkeyed XXH3, two chosen prompts had one key, and the server
got the wrong one. The same hash decided whether a call ID or a retry repeated a call, and whether a
`previous_response_id` request had changed its instructions or tools.

## Options

µs per hash on one core of a shared 32-core VM:

| Hash | 100 B | 4 KB | 100 KB |
|---|---|---|---|
| XXH3 | 0.14 | 0.2 | 2.2 |
| AES-GMAC (`cryptography`) | 1.0 | 1.5 | 7.9 |
| SHA-256 | 0.8 | 4.3 | 87 |
| BLAKE2b | 0.6 | 8.2 | 104 |
| AES-GCM-SIV | 2.3 | 8.1 | 138 |

XXH3 with a secret seed would be free, but it makes no claim against chosen inputs. GMAC is a
universal hash with a proved bound. It is linear, so chaining one block's tag into the next block
under the same key lets differences cancel; I rejected that first design on paper. A key is now
SHA-256 over the tags of 32 KB blocks. Blocks let the base and the prompt share one pass, which the
library's one-shot interface does not offer otherwise.

- **No secret.** A random key per process is safe, but every change of gateway would then store a
  whole prompt, and a retry could not find its call. The tags are SHA-256 digests instead, and keys
  have 128 bits, because 64 unkeyed bits fall to a birthday search. `plas up` always has a secret.
- **Resubmission must outlive a key.** A keyed `body_hash` would turn every stored call into
  `call_id_reused` after an upgrade or a new secret. `body_hash` therefore keeps its XXH3 form, and
  `body_mac` is compared as well when both sides have the same key ID.
- **What remains.** A call stored by schema 6 has no MAC, so only XXH3 guards its resubmission. If
  its prompt now translates differently (thinking blocks, `is_error`, custom tools, new instructions
  after `previous_response_id`), a resubmission gets 422, and the native `GET` returns its result.

## Cost

`python journal/experiments/gateway_cpu.py --seconds 2 CASE...`: µs of gateway CPU per call, range
of three runs. Both versions ran at the same time, at a load average of about 25.

| Case | 4a00eae | Now |
|---|---|---|
| `health:0` | 22 to 27 | 26 to 31 |
| `native:900` | 100 to 107 | 123 to 137 |
| `chat:2000` | 110 to 117 | 145 to 155 |
| `chat:2000:stream` | 218 to 243 | 239 to 271 |
| `chat:60000` | 172 to 222 | 225 to 301 |
| `chat:60000:stock` | 404 to 498 | 279 to 349 |
| `chat:250000` | 508 to 765 | 735 to 944 |
| `messages:60000` | 292 to 351 | 355 to 442 |
| `responses:60000` | 288 to 344 | 330 to 388 |

The aim was no increase, and only large prompts without IDs meet it. The keyed pass costs 47 µs per
MB in cache and about 90 from memory, which is its roofline. Small calls are bound by the
interpreter: `chat:2000` went from 2,374 to 3,143 bytecode instructions, about half of the increase
in request IDs, origin checks, backpressure and slot routing.

| Change | Gain by itself |
|---|---|
| Parse only the opening of a history, to derive a program's root | In process at 60k tokens without IDs: from 1.8 to 0.7 times the cost of 4a00eae in the quieter run |
| Do not decode translated or native messages a second time | One JSON pass over the new text; within the noise |
| One function instead of an incremental hasher object | 255 to 198 instructions; within the noise |
| Large bodies bypass httptools | One copy of the body; not measured alone |
| 64 KB instead of 32 KB blocks | Nothing measurable, since the last block is hashed twice; reverted |
