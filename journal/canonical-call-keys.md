# Call keys that do not depend on the encoding

## Problem

Without a session or a tag, the opening's hash selects the shard of a call ID. In chat completions that was a hash of bytes, so a
client that serialized its repeat again, with other spaces or another key order, ran the call twice. A fix moves calls to other
shards, while stored calls must stay findable, and gateways of both releases serve the same IDs until the finalization.

## Design

- **The canonical opening** is the compact encoding of each message's known fields, with `role` first and unescaped UTF-8. The vendors'
  SDKs send exactly that for a `role` and a `content`, and the other APIs' translations have it. Most roots therefore do not change.
- **Before the finalization** every gateway admits under the root of the bytes, so a rollback finds each call.
- **After it,** a call with an ID is first looked up under the root of its bytes, if that differs and the fleet began before version 6.
- **The finalization is fenced.** Gateways learn of it at different times, so one could admit under the former root just after
  another has found the call absent there. Each request states its `root_version`. A shard answers no request of a later version than
  its own, and admits no call of an earlier one, whose gateway then starts again with the later version.
- **A session's key** needs no fence, because both of its forms are in one shard. The shard reads both, and writes that of its version.
- **A call without an ID** keeps its retry key in an upgraded fleet, and is first probed under the root of its bytes
  ([bugs/retry-across-finalization.md](bugs/retry-across-finalization.md)).
- **Ignored fields** leave the hashes at the same version. A gateway compares a repeat in both forms.

A repeat in another encoding gets 422, as it does in an explicit program.

## Options

None of these was built.

| Option | Why not |
|---|---|
| Keep the root, and claim the ID in the canonical root's slot | It needs no finalization, but costs each such call one more commit and a permanent row, in new fleets too |
| Sort all keys | Every chat conversation would change its root, and need the second lookup for ever |
| Canonical roots only for calls with an ID | A conversation in which only some calls have an ID would lose its reply alias, which is per shard |
| Return the result for another encoding | The stored hash would have to cover the parsed history. Parsing costs fifty times as much as hashing, on every call |

## What remains

The store has only hashes of a call's opening and cache key, so no migration can compute the new keys. A call from before the finalization
is found by the bytes of its own opening, and in a session by its own cache key. For the same reason, a conversation whose opening is not
canonical, and which has neither a tag nor a session, starts a new program once at the finalization.

In an upgraded fleet, a new call with an ID and such an opening needs two cells. That of the bytes can have admitted the ID before the
finalization, and its tombstone stays for ever. That of the canonical root can have admitted another encoding. With one of two cells out,
12 of 35 such calls of the healthy cell waited. Skipping either lookup runs a call twice, so only a copy of one cell's answer would help:

| Option | Why not |
|---|---|
| The finalization copies every call key to every cell | Each store would keep the whole fleet's index for ever, and a restore of one cell would outdate the others' copies |
| Gateways cache a Bloom filter of each shard's earlier keys | It needs a new message, and memory for every ID that the fleet has ever had. A gateway that starts in the outage still waits |
| A shard announces that it has no earlier key | It helps no fleet whose clients have sent such calls before |

None of these was built either. A repeat of a later call does not wait, because its own root is asked first if the other is unavailable.
