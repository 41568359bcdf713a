# `recover` rolled back a gap of old slots before a recent push

**Found by** an independent model test of changes.

[A later design](../recovery-without-times.md) has replaced this fix, and has closed what remained.

**Symptom.** A log lacked 30-day-old slots, and its next slot was recent. `recover` deleted the old pushes, printed them as possibly lost with the copy's time, and exited with 0. Release 0.4.0 does the same.

**Cause.** A missing slot counted as recent unless some key showed it to be old, and only packs after the last stored slot were asked.
The same mistake discarded an old corrupt last slot, old slots whose packs a fork had inherited or a recent repack had replaced, and an old last slot of which only the upload remained.

**Fix.** The burden of proof is reversed. A missing slot is at least as new as its predecessor, so after a recent slot it is lag, as before. After an old slot, or as the first one, it must be shown to be recent:

- by an upload that it may have decided, that no stored slot decides, and whose original time is recent; or
- at the end of a log, by a checkpoint of the last stored slot. The log of every idle repository has one, and settling deletes it after the next change.

Both count only in a copy with original times. Otherwise the name is damage, until the operator copies its log or passes `--discard-missing-logs`.
Each old pack from after the gap's start is an old defect, whichever name protects it. An old upload of a user's change whose window is still open after the last slot needs the flag too: collection would have fenced that of a failed push within hours.

**Rejected without building.** Dating only the packs within the gap: ref updates leave no pack, and a recent repack deletes the old ones.
Requiring the upload at the end of a log too: rclone may list `uploads/` after collection has emptied it. Hence the checkpoint.

**Wrong guesses.**

- Counting every old open upload reported a fork whose copy lacked only a pin, which a link replaces.
- The real-process test first showed no original times at all, because the development store's GET omits user metadata. It needs MinIO.

**Regression.** An independent model test of the fix found that a replica of a restored bucket seemed to have no times, since each old slot was stored long after the time that it states.
Times now also count if that slot was stored over `--max-lag` ago, and the upload precedes the next slot: `TestRecentGapAfterARestoredSlotIsRolledBack`. The second condition alone also holds for an old upload that a tool has copied just before a push.

**What remains.** In each of these pairs, both histories leave the same keys with the same times, so no rule can tell them apart.

| Lag | Old loss | `recover` | Expected to fail |
|---|---|---|---|
| An idle repository gets one push after its log is copied, in a copy without times | Its last slot is lost, and no sweep has visited it since | Deletes the upload, and prints it as possibly lost. Reporting it would stop on nearly every such copy. | `TestOldUploadOfTheOnlyMissingSlotIsKeptInACopyWithoutTimes` |
| A slow copy has an idle repository's log, and only the repack of its later pushes | The copy of that log is old, and a recent repack has replaced every pack since | Rolls it back. Reporting it would stop on every copy that takes hours. | `TestOldCopyOfASettledLogIsNotRolledBackAfterARecentRepack` |
| The same, in a copy without times | The copy of that log is old | Exits with 5, since accepting it would discard old pushes | `TestCopyWithoutTimesThatLagsBehindTheRepackOfAnIdleRepositoryIsRecovered` |

Leaving the upload of the first row in place gains nothing: no ref reaches it, so the next collection deletes it. Committing it would apply a push that may have failed a month ago.

**Cost.** For a new or idle name that lacks a slot: one LIST, and one GET for each later slot and each open upload. The flag is now also needed if a replica lacks the first new slot of such a name and its upload, but has a later key;
if a copy without times lacks that slot and has a later key; or if a failed push is over a day old and was never collected.

**Tests.** `TestOldGapBeforeARecentPushIsNotRolledBack`, and the others in `missing_slot_test.go`. `TestInterruptedRollbackToAnOldSlotIsFinishedInACopyWithoutTimes` fails without the exception for an interrupted run.
