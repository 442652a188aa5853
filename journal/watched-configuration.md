# Configuration that follows its files

## Problem

A Kubernetes Secret or ConfigMap changes under a running process, and nothing sends SIGHUP. A revoked key kept
working, and a renewed certificate was not presented until a restart.

Released versions promise the opposite in effect: a file can be edited in steps, and nothing happens before `plas reload`.

## Detecting a change

| Option | Result |
|---|---|
| inotify | Rejected without a trial. It watches inodes, so each of a rename, a swapped `..data` symlink and a replaced directory needs its own handling, and NFS reports nothing |
| Poll `stat` | The kubelet gives every file of a volume a new inode at each update, so one changed file would report an unrelated invalid one again |
| Poll the contents by path | Chosen. At most four small files, four times a second |

A state counts once it has been equal for a second, and counts once whether it loads or not. That covers an editor's
rename, and a key that is written just after its certificate. A writer that pauses longer after a valid prefix cannot be
told from one that has finished; an empty file is ignored, and one without API keys was already rejected.

The watcher only triggers the reload that SIGHUP runs. `plas up` watches the user's files, and its children do not,
because it validates a certificate for all of them before any applies it.

## Edits that are harmful when applied early

| Edit | Applied early | Decision |
|---|---|---|
| Keys, tenants, limits, aliases | Requests can be rejected until the next save | Apply |
| `retired = true` | Cancels calls, but nobody types it on the way to something else | Apply |
| A list of models that lacks a served one, or names the first of several in a fleet with one | Retires or replaces it, and cancels its calls | Wait for a request |
| `retention_s = 86` on the way to 86400 | Deletes programs for good | Keep the longer value |
| A renewed certificate on a scheduler whose file has older models | A reload allowed a rollback, so the aliases would have moved back | Only a change of the models allows it |

Making the watcher opt-in would have kept the released behaviour exactly, but a key that stays valid after its
removal from a Secret is the worse default. `watch_files = false` restores it.

## Hashed keys

The gateway already looked keys up by their SHA-256 digest, so an entry can be that digest. A password hash would cost
milliseconds per request, and adds nothing for random keys of 128 bits.
