# The state machine and its persistent state

## Problem

Under a sustained load each of 200 instances applies every slot: 17 slots a second with 70 pushes each. Requests hold
old states meanwhile, and a combiner decides a batch on a state that it may have to throw away. Copying 50,000 refs
per slot would cost each instance 4.5 MB of allocation 17 times a second.

## Options

| Option | Why not, or why |
|---|---|
| One mutable map under a lock | An advertisement or a clone needs a stable view for seconds, and a lost race needs an undo. |
| A copy-on-write B-tree library | Right complexity, but its nodes are private. The ref advertisement could not tell which part changed, and would encode all refs again for every slot. |
| **Sorted chunks of at most 256 pointers** | A slot copies the chunk list (about 3 KB at 50,000 refs) and the chunks that it touches. A chunk's address is the cache key of its compressed advertisement. |

These were compared on paper only. A chunk records the slot that owns it, so a batch modifies its own copies in place:
without that, a 50,000-ref mirror push would copy a chunk for every ref.

## Decisions

- **One path for every operation.** Maintenance and settings could skip the upload on a quiet repository and save one
  PUT. They do not: a second path needs its own proof of "decided at most once", and the upload is also the mark that
  makes a sweep find the repository.
- **Pins are intervals, not key lists.** A list of keys makes 1,000 forks of a template cost 1,000 lists, and a pin that
  names keys fails whenever compaction replaces one first, which is several times a second in a burst. A pin is one
  sequence number, and covers what was live then.
- **Retired packs are not in the state.** With an hour of grace at 1,200 pushes a second there would be 4.3 million of
  them in every checkpoint. Collection finds recent retirements in the log.
- **Ancestry has three values.** Proving that an update is *not* a fast-forward can take a whole history walk. Only a
  protected ref needs the answer, so a push may leave it unknown, and gets `revalidate` if the ref is protected by then.
- **`validated_at` guards more than pushes.** A pruner that read the state before a deletion, and named its pack after
  it, passes the floor. It would have added the deleted repository's objects to its successor. The validation floor stops that.

## Fuzzing

`FuzzDecodeRecord`, `FuzzDecodeCheckpoint` and `FuzzDecodeManifest` repair the checksum so that mutations reach the
parser, and apply what decodes. Each ran for 11 minutes (3.1, 3.4 and 2.8 million executions) with no finding.
