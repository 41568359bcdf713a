# A merge call answered from a slot before its read-back

- **Found by:** an independent model test of races on MinIO with disk read errors.
- **Symptom:** A call that shared the push of another got 200 `merged`. A racing push then overwrote that slot, and the merge was lost, in about one race of 50.
- **Cause:** Only the call that had submitted the push waited for its confirmation. The others, and every copy, answered as soon as they had read the slot.
  An `up_to_date` answer, which needs no push, could rest on such a slot too.
- **Fix:** A call confirms the slot of an outcome that it has only read, as the copy of a push does. A call that changes nothing waits for the read-back of its state before it stores or returns its results.
- **Test:** `TestNoCallAnswersFromASlotThatIsOverwrittenBeforeItsReadBack`.
- **Cost:** On a store that may overwrite, a call that shares a push takes 3 round trips and 100 ms more, and one GET. On a store that may lose writes it waits for the check of the preceding slots.
