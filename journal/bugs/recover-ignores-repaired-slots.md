# `recover` ignored the slots that a repair had rebuilt

**Found by** an independent model test of the operator's tools.

**How it showed.** After the documented `repair`, it released the pin of a rename and lost the repository. For a lost pack it rolled back to before the repaired slot. On MinIO, one unreadable slot failed it for the whole bucket, also after its repair. A gap before a reset went unreported.

**Cause.** Its replay jumped from a placeholder to the reset, so it knew no state, rename or verdict between them. It also read superseded slots.

**Fix.** It replays the substitutes. To return to such a state it deletes no slot through the reset, which is the only copy of the substitutes, and appends another that supersedes the undone slots with empty ones.
A gap without a substitute ends the replay, as in any log. One before an erasure, which a later test of this fix found unreported too, is filled with an erasure. A name with an unreadable key is reported as damaged.

**Wrong guesses.** Truncating the log and then appending the new reset is simpler, but a crash between the two loses the substitutes.

**Cost.** One more GET for each name.

**Test.** `TestRenameInRepairedSlotsIsCompleted`, `TestRollbackKeepsTheRepairedSlotsBeforeTheMissingPack`, `TestGapBeforeAResetIsNoWholeLog`, `TestGapBeforeAnErasureIsFilled`, `TestUnreadableSlotStopsNoOtherRepository`.
