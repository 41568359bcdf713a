# A canceled renewal reserved a branch after its merge

- **Found by:** the author of the fixes to reservations (a model), by reading them.
- **Symptom:** A merge ended just after its first renewal was sent. Pushes to its branch then waited 10 s.
- **Cause:** The call canceled the renewal, saw no reservation and so released none. The renewal's slot followed.
- **Fix:** The call waits for the verdicts of its renewals, for at most 10 s, and then releases the reservation.
- **Wrong guess:** The first test delayed uploads, and passed without the fix. The renewal has to be in a slot whose write has begun.
- **Test:** `TestRenewalThatOverlapsTheEndOfItsMergeReservesNothing`.
- **Cost:** The answer of a merge that took over 2 s can wait for two more slots. A renewal that stalls for over 10 s is still canceled, and expires like that of a crashed call.
