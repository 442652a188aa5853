# Retrieving and deleting one response

## Problem

The Responses API reads and deletes single responses. plas stored only what the scheduler needs of a call, and deleted only
whole programs. A result cannot be rendered without its request: the model calls `n__run`, and only the request's tools say
whether that is a function, a member of the namespace `n` or a custom tool.

## Retrieval

| Option | Result |
|---|---|
| Read the stored prompt | Rejected on paper. Its tools are already translated, and a finished program has dropped it |
| Put the tools in the response ID | Rejected on paper. Clients send the ID in a path, and a namespace can have hundreds of tools |
| Store the rendered body | Rejected on paper. It doubles each result, and the gateway that would write it can die |
| **Store a `RequestEcho` beside the ID** | Chosen. It is `{}` for a request with plain functions, and absent with `store: false` |

A call of an earlier release has no echo. It gets 404, because rendering it could turn a custom tool call into a function call.

## Deletion

| Option | Result |
|---|---|
| Delete the program | Rejected. A client that deletes one old response would lose its whole session |
| Erase the call's rows at once | Rejected. Its input and output are part of each follow-up's prompt, which would have to be copied first |
| **Mark the call in its program's record** | Chosen. The mark moves with the program through takeovers, backups and resizes |

The mark is the call's index, about 3 bytes, because each change of a program logs its whole record. An inferred program is deleted with
its last call. An explicit program is not, because its ID would then reject every later call.

The mark alone left the text in the store for as long as the program, which by default is for ever. A marked call is therefore *erased*
once it is final and has no unmarked descendant. One commit drops its result and its archived prompt, and logs a snapshot with a new
summary, which says that the call has neither. Takeovers, resizes and the purge of the log already handle such a summary, so none of them
knows of erasure. A list of erased calls in the record would have needed a check in each of them.

A page of results can be read after the erasure of one of its calls. A short page used to prove that the program was deleted, so that
read now checks the program's row, and gets a retryable error unless that is a tombstone.

A long poll for results first never returned after a deleted last call: it waited for exactly the next sequence number.
