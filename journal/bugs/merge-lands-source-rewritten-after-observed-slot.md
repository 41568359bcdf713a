# A merge landed a source that was rewritten after its observed slot

- **Found by:** an independent model test of the guarantees for late writes.
- **Symptom:** A reviewer read the refs, the author force-pushed, and a merge with the slot of that read got 200 and landed the new commit. So did a call that had waited at a paused instance.
- **Cause:** A source was compared only with the value that the call had just resolved. The slots since the observed one were searched only for changes of the target.
- **Fix:** If the ref of a source has changed after the observed slot, the call reads those slots, and gets 409 `stale` for a deletion or any update but a fast-forward. A late call does the same,
  also in a fork, for the slots that the clocks place after its arrival, and then gets 503 or 504. A source that was only created or advanced is merged.
- **Second fix:** An independent model test of that fix still landed `topic^{commit}`, `topic~1` and `HEAD`, which had no ref, and a short name that selected another ref after the slot. A source now has the ref from
  which its revision starts, and every ref that its name can select is examined. `delete_sources` still deletes only a branch that is named plainly. `TestIndirectSourceThatChangedAfterTheStatedSlotIsNotMerged` covers it.
- **Third fix:** A further model test created a branch whose name was the abbreviated ID that the call named. Such a creation is now a conflict too, at the cost of one lookup for a ref whose name has only
  hexadecimal digits (`TestNewBranchIsMergedUnlessItShadowsAnAbbreviatedID`).
- **Rejected:** Refusing a late call for every rewrite of unproven order, as for a rewind of the target. Clients often rebase a branch just before they merge it.
- **Test:** `TestSourceThatWasRewrittenAfterTheStatedSlotIsNotMerged`, `TestSourceThatWasCreatedAfterTheStatedSlotIsMerged`, `TestPausedCallMergesOnlyASourceThatWasRewrittenBeforeItsArrival`.
- **Cost:** A call with a stated slot reads the later slots if one of its sources has changed, or is no branch. A late call lists the recent slots of each fork once. Other calls send no further request.
