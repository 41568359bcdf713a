# The retry of a lifecycle call applied twice after a pause or stall

**Found by** a developer (a model), as the remainder of [the check for paused lifecycle calls](paused-lifecycle-call-applies-late.md).

**Symptom.** A repository was deleted, and the retry of that call waited at a paused instance while the name was created again. The retry deleted the new repository.
Creations, forks, renames and restorations likewise applied twice, also after a stall of their body or of the store.

**Cause.** The checks required both the first copy and its undoing to fall into the delay.

**Fix.** A delayed call reads the earlier of the name's last creation and last deletion. It fails with status 503 (504 with a key) if that is the same operation of the same actor,
is at most 2 minutes older than the call, and was undone after the call's arrival or the start of the pause. Pushes already had this rule.

**Test.** `TestRetryAtAPausedInstanceDoesNotApplyTwice` and `TestStalledCopyFailsOnlyIfItsRepetitionIsUndoneAfterItsArrival`.

**Wrong guess.** That nothing could be done, because the retry equals a deliberate second call. That only shows that both get the same answer, and a clean refusal of both loses nothing.
The case "first deletion" of an older test required such a call to apply. Its earlier deletion is now 3 minutes old.

**Cost.** Up to two reads and a listing for a delayed call on a recently reused name. The deliberate second call is refused too, unless its connection
[was established after the undoing](stall-check-refuses-valid-writes.md). `TestDeliberateSecondDeletionAtAPausedInstanceIsApplied` is expected to fail.
