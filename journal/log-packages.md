# The parts of the log

## Problem

`repolog.Reader` had 117 methods, promoted those of 11 embedded parts, of which four pointed back to it, and held the checks for store defects under its own mutex.

## Options

| Option | Result |
|---|---|
| Embedded parts in one package | The earlier state. The files had one job each, and the type had all of them. |
| The checks as a wrapper of the store | Rejected on paper. Most need the applied slots, and a slower `Create` [protects no follower](store-profiles.md). |
| One checker per profile behind an interface | Rejected on paper. The check after a failed request also covers a restored bucket, so no profile has an empty one, and the defects share their reads. |
| **Packages in layers, with a guard that keeps its own record of the applied slots** | Chosen. `logreader` tells `logguard` each state. The guard never calls it, except through two small interfaces for writes and verdicts. |

Slots that were suspect after a failed request had their own list, counters and shared reads. They now use the evidence of the other checks, so a listed ETag confirms them too.
The log's copy of `objstore.CorruptionCheck` is deleted. `objstore.ConfirmCreate` serves merges and revocations; the log does not use it, because all verdicts of a slot share one read-back.

The wrong guess was that the code would shrink: the constructors, adapters and comments of five packages cost more lines than those deletions saved: 5900 against 5455. The largest type has 24 methods.

## Two faults that the split made easy to fix

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A gap needed `repair` although the instance had the lost bytes; 1 of 700 simulation seeds | The instance found slot N absent while its write of N+1 was in flight, and so saw no reason to write N again | That decision waits for the slot writes in flight, and blocks new ones | `TestGapIsRefilledIfTheLossIsFoundDuringTheNextWrite` |
| A paused instance committed an upload that relied on lost slots | A slot was read again only after the first long gap. After a second one, a checkpoint moved the reader to the new history. | Every skip by a checkpoint confirms the last applied slot: one GET beside the checkpoint's, unless the sync has shown that slot | `TestPausedAuthorCommitsNoUploadThatReliesOnALostSlot` |
