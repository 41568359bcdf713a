# A stalled create or fork call created a deleted repository again

**Found by** a developer (a model), from the [stalled fork](stalled-fork-copies-later-repository.md).

**Symptom.** The body of a call stalled. The name was created and deleted, and the resumed call got 201. With a stalled first read of the log,
a deletion, rename, restore or change of settings likewise applied to a later repository.

**Cause.** Preconditions date from the first read of the name's log. That cannot start while the name is in the unread body.

**Fix.** If that read ends over 1 s after the arrival, the call lists the slot of the name's last creation. It is rejected if the store wrote that slot after
the arrival, by the store's own clock. That clock has whole seconds, so a creation in the first 3 s can count as concurrent. For a free name the
instances' clocks narrow that to 1 s, and judge
the deletion or rename that freed it: a rejection is true if the name was taken at any instant of the request. The check only adds rejections to the clock-free preconditions.

**Test.** `repoadmin/stalled_test.go`, with skews of 25 s, and `TestStalledCreationDoesNotUndoADeletion`.

A creation and a deletion that both fall into that first second needed [another fix](early-rollback-is-undone.md), because 409 would be a wrong answer under clock skew.

**What failed.** The first version took an empty page with a token for a missing slot, and answered 503. The simulation found that; see `stalled_listing_test.go`.

**Rejected.** Parsing the partial body fails if only the header has arrived. The instances' clocks alone may differ by a minute. Refusing every
slow creation of a used name refuses valid calls.

**Cost.** One listing per name, only for a stalled call.
