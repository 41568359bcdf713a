# Recovering a copy of a bucket

## Problem

An rclone copy has each log at another time, which no crash can cause. The collector repaired such states on every bucket, from what one log and its
undecided announcements showed: it copied inherited packs, added replacement pins, reserved pin IDs and recreated rename targets. That left four known
issues, and a pinned pack that was deleted after a blocked rename ([the report](bugs/leads-blocked-rename.md)). A replica, which may lack any recent key, was not
handled: with the newest pack missing, `gc` exited with 0 while clones failed.

## Options

| Option | Result |
|---|---|
| Roll all logs back to one consistent cut | The simplest rule. Not built: one missing pin discards a whole fork, with the pushes that the copy has acknowledged if it was served first. |
| Move the collector's repairs to a command unchanged | Not built: a deleted fork cannot copy its packs, a free name takes no pin, and replacement pins form cycles. |
| A pin operation that lists its keys | Not built: the source would need a source entry for each key that it has itself inherited. |
| **Roll each log back alone, and let links protect** | Chosen. It copies no pack, and a link adds nothing to a state, so it cannot form a cycle. |

`packlog recover` plans with every log in memory, prints the plan, and writes slots directly. A rename whose target name is taken gets another name at once,
so no blocked rename outlasts the command. The collector has one more rule, that an owner keeps what a linked holder protects, and otherwise only detects.

## Model

The exhaustive model of collection was extended with three generations of forks, every prefix of each log, later forks, and a collector that reads
linked holders one at a time. All rules together are safe in 15,427 states. Without any one of these, it loses a pack:

| Rule | Needed because |
|---|---|
| An owner keeps what its linked holders protect | The pin is gone |
| A link goes to the owner of each key, not only to the source | The source's log may lack its own creation |
| Collection checks the holders of announced pins that the log lacks | An unrecovered copy has no links |
| That check is transitive | The log in between may be missing |
| It also precedes the release of an orphan pin | The same, with the first pin present |
| The bucket records its location | A replica may lack both a pin and its announcement |

## Wrong guesses

- That a rollback always finds a complete state. If the copy has the deletion of a repack's inputs and not its slot, no state after the first push is
  complete, and the only copy is a pack that no slot names. So stored packs are tried as substitutes first, and `--max-lag` bounds a rollback.
- That `gc NAME --grace 0s` may skip the check of live packs, as a purge does. It then deleted the inputs of a repack whose output was missing.

## Limits

- A replica with its source's bucket name and prefix is detected only by [its origin key](bugs/copy-under-same-name-is-collected.md). If that shows nothing, and it also lacks
  a pin's announcement and is served without `recover`, the source can delete packs of that fork.
- The command replays every log, and keeps the listings of forks, sources and active repositories in memory. It was not measured on a large bucket.
