# Which shard can admit a call ID during a resize

## Problem

While a slot moves, the source serves its running programs and the target all others. An inferred call's ID is unique
among all programs of its root, so both shards could admit it. In 0.5.0 they did: see
[the bug](bugs/resize-reruns-session-call.md).

## Design

An ID belongs to the source until the source reports it as absent, and then to the target. The source logs that report,
and `SlotGuard.may_admit` checks it where every call is admitted. The target's cached answer is thus true for the rest of
the resize.

A report that comes too early is safe, but splits a turn: the call can no longer join the program that runs in the source.
A session's request usually names its first program, which has ended. So a move carries the alias whenever the named
program cannot take the call, and the source answers with the aliased program before it reports anything.

## Options

Only the last was built. The others were rejected on these arguments.

| Option | Why not |
|---|---|
| The target caches nothing | Two concurrent copies can still pass each other |
| The target binds the ID to a program of the source | The source can then refuse the call, and the binding needs a revocation |
| Lookups that transfer nothing | The resend must prove that its answer is fresh, which needs new fields in `Move` and `Submit` |
| The source refuses every reported ID, and nothing else changes | Each subagent of a running turn would start a new program |
| **That refusal, with the alias first** | Chosen. It changes no format |

The gateway's own lookups still transfer the ID. A call that follows one, such as a fork into another session, can start
a new program during a resize. It runs once.
