# After `repair --force`, a lost slot counted as an empty one

**Found by** an independent check (a model). It showed in three ways:

- A repository that was deleted during the repair could never be restored.
- Sequence numbers after the slot were too low, and a lost creation left no repository. Purges and restores attribute packs and pins by both.
- A write with an observed slot before the lost one undid the setting that this had changed.

**Cause.** Only `restore-ref` and the replay checked `Record.IsLost`, and the repair checked for a deletion only in its plan.

**Fix.** The repair from a checkpoint requires, up to its reset, that no creation, deletion or rename is in or after a lost slot. Such a log needs a backup, as before that repair existed.
The scan of a name's repositories takes the sequence number from each reset. A lost slot violates every precondition that needs it.

**Test.** `lost_history_faults_test.go` loses each slot of a varied history, and crashes or pauses the repair at each request.
