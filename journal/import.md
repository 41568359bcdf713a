# Importing repositories

## Problem

`git push --mirror` of django's 30,000 refs over HTTP did not finish in 10 minutes, a mirror of redis got `2.2` as its default branch, and
Behat, KeePassDroid and Dulwich could not be pushed at all: 1, 3 and 4 old trees fail validation.

## Decisions

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Reading a local repository | `git pack-objects --window=0`, in the command only | A Go reader: alternates, reftables and linked work trees. Copying the pack files: they hold unreachable objects, and catching up would copy everything. |
| Committing | One ordinary push | A second path into the log, with its own validation |
| Catching up | Follow the source only for refs that an import set last, which the ref's slot shows | Mirroring: the second import deletes every agent's branch. Never deleting or forcing: pull request refs are rewritten all the time. |

## The repack

The first version repacked before it returned, and lost to git.

| Mirror | Local `git push --mirror` | With the repack | Without |
|---|---:|---:|---:|
| Dulwich | 3.5-3.9 s | 5.5 s | 3.2 s |
| redis | 26-29 s | 48 s | 17-21 s |
| django | 60 s | 110 s | 33-40 s |

So the import leaves a due marker, and the next sweep repacks without waiting for a quiet hour. `--repack` remains, because a fork keeps the packs that
were live when it was made. Small repositories pay about 0.6 s for the store's round trips, which a local push does not have.

## A hole that malformed history opened

Validation skips the entries that a tree shares with its delta base, because stored trees were valid. After such an import, a thin push could inherit
a `.git` entry. Each thin base that is a tree is now validated once, and a delta on an invalid one is checked whole.

## Replacing the default branch

The log refuses to delete the default branch, so an import whose source had renamed it first changed the setting. If the push was then rejected, the
setting named a branch that did not exist. Changing it back fails in a crash, and two pushes around the change are not atomic. So a `push` may now carry
a `configure`, with the preconditions of both.

## Real repositories, before imports had batches

| Mirror | Refs | `git push --mirror` to a local directory | `repo import` |
|---|---:|---:|---:|
| Behat/Behat | 1,282 | 1.6 s | 1.6 s |
| bpellin/keepassdroid | 387 | 1.0 s | 1.4 s |
| jelmer/dulwich | 2,435 | 3.4 s | 2.6 s |
| redis/redis | 11,450 | 28.8 s | 21.5 s |
| django/django | 30,421 | 60.2 s | 40.4 s |

Measured against `packlog dev` with 30-80 ms per store request, with git 2.39, on a busy machine with 32 cores; medians of three runs, and the two large ones once. Repeating django's import with no change
takes 0.5 s, and `--repack` adds about 100 s.
