# Rebuilding lost slots

## Problem

A lost slot's operations remain as uploads, but its order does not. The first `packlog repair` took the uploads oldest first, and omitted one
at a time while a later verdict or the newest checkpoint disagreed. Its tests had one push per slot.

A model-labelled check by a model that had not written it used a `packlog dev` cluster with 6 instances. Three repositories each got four bursts of
12 commits to separate branches, 5 racing commits to `main`, a chain of dependent commits and a change of protection, among merges, `gc`, ref deletions, forks and
a deletion with a restore. Each trial removed 1 or 3 consecutive slot files, at every position, and compared the repaired log with the original.
In the *recent* trials, only one slot followed the gap and no checkpoint remained, as after a power cut. In the *hidden* ones, the rest of the log stayed.

| Trials | Repair | Correct | Ambiguous, then correct with `--prefer` | Refused | Exit code 0, **acknowledged change lost** | Exit code 0, nothing lost, another push applied |
|---|---|---:|---:|---:|---:|---:|
| 262 recent | first | 197 | | 28 | **34** | 3 |
| | second | 205 | 52 | 5 | 0 | 0 |
| 262 hidden | first | 250 | | 12 | 0 | 0 |
| | second | 262 | 0 | 0 | 0 | 0 |
| 242 recent, new data | first | 189 | | 27 | **22** | 4 |
| | second | 198 | 41 | 3 | 0 | 0 |
| 242 hidden, new data | first | 223 | | 19 | 0 | 0 |
| | second | 242 | 0 | 0 | 0 | 0 |

The second repair was developed on the first data set, and ran once on the new one. Its five refusals on the first are trials whose truncation also removed the pin of an
existing fork. `verify` noticed only 10 of the 56 losses, because the wrong log is consistent.

## Causes and changes

| Cause | Change |
|---|---|
| Listings give times in seconds, and a combiner's order is not that of the uploads. The oldest of five racing pushes was often a loser. | A push whose new value is another push's old value goes first. If another order is still free of contradictions and accepts another push, the command stops and lists it. |
| A push could sort before the one that wrote its old value. | Each step takes the first upload that is acceptable; a rejection waits for the last missing slot of the window. |
| Omitting one loser let the next loser win, so no single step improved. | The search also moves an upload earlier, or later together with those that conflict with it. |
| Only the state at the head was compared. With a second gap after the checkpoint, the checkpoint was ignored and then deleted. | Every checkpoint is compared, and every slot is read before the checkpoints are deleted. |
| A fork after the gap was refused unless a checkpoint followed. | The fork's own log gives the ID of its pin and the packs that the pin must cover. |
| A rebuilt slot had the time of the slot *before* it. The deletion of a repository that had been idle for 14 days was then past retention at once. | It has the time of the next record or checkpoint. |
| Checkpoints were deleted first, so a crash exposed the gaps that they hid and destroyed the evidence. | Slots are created first. |
| A checkpoint after the newest slot was reported as "no gap". | Slots up to it count as missing. |

The last five were found by reading. The changes were not measured apart, except that moving conflicting pushes together lowered the refusals from 23 to 9, and counting
a fork's uncovered pack twice, with a move to just before the conflicting push, lowered them to 5.

Rebuilding five slots of a burst of 400 commits took 0.4 s. The search is local, so it can refuse a log that has a valid order. Each step replays the log from
the gap on, so an old gap that cannot be rebuilt takes long to refuse; that was not measured.

## Evidence and ambiguity

The second repair still lost acknowledged pushes with exit code 0 ([one](bugs/repair-rejects-successive-push.md), [two](bugs/repair-drops-acknowledged-push.md),
[three](bugs/repair-applies-rejected-push.md)). It took the failure of a local search to find another order as proof that there was none. The third separates three steps.

| Step | May it err? | Method |
|---|---|---|
| Evidence | No | Narrows the slots that can have accepted each upload, from checkpoints, the packs that merges and forks saw, and the values of each ref |
| Search | It may find no order | Starts from that evidence, and is bounded |
| Ambiguity | Only towards a refusal | Lists each verdict that neither the evidence nor a checkpoint proves, if another operation could have changed it |

`TestRepairOfRandomLogsAgreesWithTheOriginalSlots` loses 1 to 6 slots of racing pushes, rollbacks, copies, protections, fences, merges and forks.

| Repair | Logs | Rebuilt | Of those, wrong | Ambiguous | Refused |
|---|---:|---:|---:|---:|---:|
| second | 400 | 367 | 3 | 27 | 6 |
| third | 400 | 360 | 0 | 40 | 0 |
| third | 10,000 | 9,054 | 0 | 942 | 4 |

The third was developed on those 10,000. An exact enumeration per ref was considered, and dropped because fences and pins couple all refs.
