# New conversations during the outage of a cell

## Problem

While a cell was out, every new conversation that hashed to it failed after three attempts of 30 s, although the balancer had moved its
servers to the other cell within about 6 s. Only a request that no shard can have seen may go elsewhere, and a gateway keeps no state,
so the difficulty is to find that program again from a follow-up that names only its root.

## Design

- **Fallback roots.** Each root has a fixed list of them. The first is in another initial cell. After a resize four are in use, since any can
  share the root's cell. A list that depended on the current map would lose its programs at each resize.
- **Most follow-ups need no search.** A diverted program's ID has its fallback root, and so do its call IDs, tool call IDs and response IDs.
- **The others probe,** with `requires_program`: first their own shard, then the fallback roots. While their shard is out, a session's follow-up
  must also extend a prompt of the diverted program, because a side call of an existing session looks new and is diverted too.
- **Probes happen only around an outage.** A shard logs that it has admitted a diverted call, and announces that for an hour. Otherwise an
  untagged call of a fleet with several cells pays 9 µs to locate its roots, or 21 µs after a resize, on a shared machine.
- **A proxy's resend** looks like a first attempt, and HAProxy resends after 30 s. The proxy therefore states when it received the request,
  and only one that arrived after the loss is diverted.
- **A new conversation waits in the gateway** during the first 6 s, unsent, so that it can still be diverted.

## Later extensions

- **A moving slot** is out while any of its holders is, because its new shard admits no program before the source has answered.
- **A new turn** is diverted. A reply without tool calls ends a program whose requests offer tools, so the next turn starts a new one
  in any cell. Without tools, the history continues the failed cell's program, and diverting it would reset its service.
  An unmarked retry of a turn's first call then runs again. In 0.5.0 it waited, and then also ran again after a scheduler's crash or pause
  (10 of 10 each), since only a marked retry joins after a takeover. It joined only after a pause of the store (10 of 10).
- **A rejected diverted request.** The fallback shard keeps the retry key and the next attempt's number for 5 minutes. That attempt
  alone can start a program there. Without the number, attempt 3 could run beside an attempt 2 that has reached the cell through
  another gateway. A table in the gateway would have needed no field, but a proxy sends the retry to any gateway.
- **Two further roots.** After one cell had become two, all four fallback roots shared the root's cell for 1 conversation in 16.
  A shard that gives up slots keeps its first ones, so of twelve more candidates, those with the lowest and the highest slot offset are used.
  That fails only if all twelve share the cell, and costs two probes instead of twelve. Listing the roots takes 32 to 48 µs instead of 7 to 13,
  on a loaded machine. A list that grew only while the first four shared a cell would lose its programs at the next resize.

## What must still wait

In each case, two histories look the same to every node outside the failed cell, and running the request is wrong in one of them.

| Request | The other history | Running it there would |
|---|---|---|
| A retry after that cell's 429 | The cell has admitted the attempt. The SDK's retry has the same bytes, and can reach another gateway | Run the call twice |
| A history without tools | The cell has that conversation's active program | Reset its service |
| A new call ID in a moving slot | The source has admitted the ID in another program of the root | Run the ID twice |
| A new call ID whose former root is there | An earlier release has admitted the ID there | Run the ID twice |
| The first call of an explicit program in a session | The cell of its ID has the program | Start a second program of that ID |

Only a copy of the cell's call keys elsewhere would tell the third and the fourth pair apart. That was not built; see
[canonical-call-keys.md](canonical-call-keys.md#what-remains). The wait of 3 to 6 s for a lost fallback shard also stays, since seeds 120 and 130 below
split a program without it. New turns no longer take it.

## Results

The failure rig: 2 cells, 6 mock servers at load 0.7, the stock OpenAI client behind nginx, and an outage of 120 s, on a shared machine.
The old version ran once, between the two runs of the new one. The first of those preceded the fixes below.

| Killed in one cell | Version | New conversations that failed | Completed calls | Failed calls | Recovery, s |
|---|---|---|---|---|---|
| Store and schedulers | Old | 102 of 679 | 1,738 | 172 | Over 140 |
| | New | 0 of 672; 0 of 655 | 2,977; 2,878 | 58; 55 | 10; 8 |
| Every node and server | Old | 108 of 672 | 1,588 | 170 | Over 140 |
| | New | 0 of 657; 0 of 669 | 2,139; 2,153 | 50; 37 | 115; 101 |

Completed calls are those during the outage. No run had a wrong answer or a split program. The remaining failures are calls of existing programs.

## What the seeded simulation found

| Seed | Cause | Change |
|---|---|---|
| 120, 130 | A gateway that had restarted, or had been cut off with the cell, had missed the announcement | After a miss, a request waits 3 to 6 s for a lost fallback shard |
| By review | After that wait, the retry of a diverted call could still run again | A marked retry waits without a limit, unless the gateway has heard the fallback over 12 s after its own shard's return |
| 190 | A probe without an alias made a resize mark its program ID as absent, and the next probe's alias was not looked up | The two probes have different program IDs |
| 121, 175 | A takeover between an export and its import lost the aliases of programs that were never diverted | The source logs them with the retry keys of its exported programs |

## Options

| Option | Why not |
|---|---|
| Always probe after a miss | Two more commits for every new program, for ever |
| The returning cell reads a list of diverted programs | It would wait for other cells, and does not know of a partition |
| The outage in the slot map | The deciding cell can be the one that is out |
| Divert no sessions | Claude Code, Codex and OpenCode all send one |
| Wait without a limit for a fallback cell that a gateway has never heard | One cell's outage would stall new programs of the others. Only retries do, because only they can run a call twice |
