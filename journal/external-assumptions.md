# Assumptions about other systems

**Problem.** Tests against our own mocks and clients confirm only what we believed when we wrote
them. A language model therefore listed each assumption and compared it with the other system's
documentation, source or behaviour. Rows marked (R) come from the
[independent review](independent-review.md). Stored copies of a source can be older than the release that runs here.

## PostgreSQL (18.6 runs here)

| Assumption | Compared with | Result |
|---|---|---|
| With `synchronous_standby_names` set, every commit waits for a standby | Release notes of 15.13 and its sibling releases | **Mismatch:** before 15.13, 16.9 and 17.5, a backend can skip the wait just after startup. We accepted any 15. Those releases are now refused |
| A cancelled wait is not an error | `SyncRepWaitForLSN`; `asyncpg` 0.32 (R) | Holds. A cancellation gives a warning and success, and a termination gives no reply. The warning arrives before the call returns, and counts as an unknown outcome |
| A visible row may be unreplicated | `RecordTransactionCommit` | Holds. A transaction is invisible and keeps its locks during the wait, and becomes visible if that is cancelled |
| Only a write proves replication | The same | Holds. The wait needs both a transaction ID and WAL, so a repeated or fenced batch and a failed acquisition still raise `write_count` |
| A standby's acknowledgement is only an LSN | `SyncRepReleaseWaiters` | Holds. No timeline is compared, hence the admission of standbys by name |
| `IDENTIFY_SYSTEM` on a standby gives the end of its flushed WAL | `GetStandbyFlushRecPtr` | Holds once replay is idle, which the election requires. Before that, WAL received on a later timeline is left out |
| An interrupted `pg_rewind` leaves unusable data | Its manual | Holds, and it counts as an empty disk |
| A finished `pg_rewind` leaves usable data | Its manual; a failed fault test | **Mismatch:** it can need further WAL from the source. Losing the source then deadlocked the election; see [store-failover.md](store-failover.md). The reading missed this, and the test found it |
| `pg_rewind` can run | Its manual; Patroni's `rewind.py` | Holds. It needs checksums and `full_page_writes`, which we set, and a checkpoint after the promotion, which Patroni issues |
| An asynchronous commit is durable once a later synchronous one returns | `RecordTransactionCommit`, `LogLogicalMessage` | Holds. Both waits are for an LSN, and a transactional message has the transaction ID and the WAL that the wait needs |
| A history file names each ancestor timeline and its end | `timeline.c` | Holds. The fields are separated by tabs |
| Inserts alone trigger a vacuum | `relation_needs_vacanalyze` | Holds, but by default only after a fifth of the table. Results now use a fixed threshold |
| A rewound member starts with no admitted standby | Its manual | It copies the source's configuration files, list included. Harmless: the promotion hook empties the list |

## etcd (3.5.30) and Patroni (4.1.6)

| Assumption | Compared with | Result |
|---|---|---|
| A default read is linearizable | API guarantees of 3.4; etcd issue 20418 | **Mismatch:** documented, but a process pause can yield a stale read, and the issue is marked for a backport to 3.4. One such read decided whether a member counted as caught up, or discarded its data. It is now a transaction with a write, which goes through the log. The stale read itself was not reproduced |
| A timed-out write may have happened | API guarantees | Holds. The leader key is read again before each compare-and-set, and a stale revision only fails that |
| A member is replaced by a removal and then an addition, and starts empty as `existing` | Runtime reconfiguration guide | Holds. Both survivors must be up until it has joined, which the election rule needs anyway |
| Leases do not matter for safety | API guarantees | Holds. They expire by the clock; quorum commit is what fences a primary |
| Patroni accepts a leader key that has no lease | `_update_leader` in `etcd3.py` | Holds. It attaches its own lease if the value is its name |
| `nofailover` keeps a member out of the race but lets it promote with the key; `pre_promote` gates every promotion | Patroni's source (R) | Holds |
| The command line is stable | Upgrade guides | **Mismatch:** 3.7 removed the `experimental-` flags. The name now follows the version. 3.6 and 3.7 were not available to run |
| 3.5 is supported | The versioning policy | **Mismatch** by its letter, which covers the two newest releases. 3.5.30 is the newest that Debian or conda-forge offered |
| A candidate receives no WAL after `pre_promote` | `promote` in Patroni's `postgresql/__init__.py` | **Mismatch:** it streams until `pg_ctl promote`. See [store-slow-members.md](store-slow-members.md) |

## SQLite

| Assumption | Compared with | Result |
|---|---|---|
| WAL with `synchronous=FULL` survives a power loss | Documentation of the pragma | Holds: the WAL is synced after each commit |
| `VACUUM INTO` copies no deleted content | Its documentation | Holds |
| `RETURNING` is available | Minimum versions (R) | **Mismatch:** it needs 3.35, which was not checked. Fixed |
| The WAL-reset bug cannot occur | Its reports (R) | Holds. It needs a checkpoint and a commit on different connections |

## The OpenAI and Anthropic APIs, and their clients

| Assumption | Compared with | Result |
|---|---|---|
| Agents recognize an overflow as 413 | Codex's source; Codex 0.182 | **Mismatch:** Codex could not finish a compaction that overflowed. The vendors' routes now answer 400. The source that was read matches only `response.failed`, so a Responses stream gets that event; 0.182 accepts both |
| The wording suffices | LiteLLM 1.116; public reports on Claude Code; Claude Code 2.1.361 | LiteLLM matches both vendors' phrases. **Mismatch:** Claude Code also parses `N tokens > M`. Fixed, except for an overflow that only a real server detects |
| Codex compacts after an overflow | Codex 0.182 | **Wrong guess.** The turn fails, and so did the resumed one. It compacts only near `model_context_window`, which the docs now set |
| Agents' tools are plain functions | Codex's requests | **Mismatch:** 9 of its 13 functions, sub-agents among them, are in namespaces, and were dropped silently. Fixed |
| A tool result holds text, images or documents | `anthropic`'s types; Claude Code | **Mismatch:** a tool search returns `tool_reference`, which got 400. Fixed. `search_result` and browser state blocks still get 400 |
| `stop_reason` needs no `stop_sequence` | `anthropic` 2.25 (R) | **Mismatch**, fixed from vLLM's `stop_reason` and SGLang's `matched_stop` |
| A final assistant message is a whole turn | `anthropic` 2.25 (R) | **Mismatch:** it is a prefill. Fixed, also across a lost attempt |
| Responses requires `input` | `openai` 3.79 (R) | **Mismatch**, fixed |
| Replies pass the SDKs' strict validation | Both packages (R) | **Mismatch:** a model lacked `lifecycle`. Fixed. Retrieval by ID and `allowed_tools` are unsupported |

## vLLM and SGLang

Neither was run, for lack of a GPU. [real-servers.md](real-servers.md) has llama.cpp, which was.

| Assumption | Compared with | Result |
|---|---|---|
| `max_tokens` is clamped to the context | vLLM issue 42474 (R) | **Mismatch:** it is refused. The adapter repeats the request without it |
| Tools need no server option | vLLM's chat handler | **Mismatch** in the docs: it needs a tool call parser |
| A lower `priority` is earlier; `continue_final_message` excludes `add_generation_prompt` | vLLM's `protocol.py` | Holds |
| Any other finish reason is `stop` | SGLang's `protocol.py` | **Mismatch:** `content_filter` was lost, although the gateway had a mapping for it. Fixed |

Open: Codex sends two system messages, and Claude Code sends one after the first user message. They are
passed on as they are, which a strict chat template may refuse.

## Skipping the history in Messages and Responses

Both translated every message of every request. Chat only hashes the bytes of its history.

| Option | Verdict |
|---|---|
| Hash all bytes of the history, as chat does | Chosen for Responses. In Messages, clients move `cache_control`, so no key would match |
| Cache translations in the gateway | Not built: it misses whenever a conversation changes gateways |
| Hash the bytes of old turns, and the translation of the last four | Chosen for Messages. Four is the API's limit of markers. A client that edits older turns gets the right answer, but stores its whole prompt again |

Gateway CPU per call in microseconds, old and new alternately, on 3 cores of a busy VM, with
`python journal/experiments/gateway_cpu.py --seconds 1 {chat,messages,responses}:{2000,60000,250000}`:

| Prompt tokens | 2,000 | 60,000 | 250,000 |
|---|---|---|---|
| Chat, old | 213, 154, 203 | 363, 262, 273 | 835, 872, 887 |
| Chat, new | 182, 230, 208 | 337, 305, 408 | 1901, 999, 785 |
| Messages, old | 220, 183, 241 | 1327, 1077, 1526 | 6448, 7415, 5902 |
| Messages, new | 261, 258, 270 | 458, 527, 531 | 1423, 1438, 1313 |
| Responses, old | 231, 250, 243 | 1354, 1556, 921 | 5897, 7027, 6852 |
| Responses, new | 265, 277, 265 | 480, 466, 474 | 1371, 1043, 965 |

With real clients the key matched on 8 of 8 follow-ups of Codex, and on 11 of Claude Code's 12 before its
compaction; the miss followed its tool search.
