# `recover` created the middle name of two renames again

**Found by** an independent model test of changes, as a lead.

**Symptom.** A repository was renamed twice, and the copy lacked the log of its middle name. `recover --discard-missing-logs` created that name from the first one's pin, and exited with 0.
The first URL then led to a writable duplicate without the later pushes, beside the repository under its last name.

**Cause.** `recreateTarget` completed one rename, and did not look for a later one.

**Fix.** If a name's creation by a rename from the recreated name shares a key with it, and neither is a fork, recovery also appends that rename's freeze, in its original slot, and its redirect.
It places [only a replacement pin](recover-redirects-names-in-cycle.md): a fork's pin would get the lost pin's ID without covering the packs of the lost slots. Links protect the last name. The step looks at the stored slots, so a repeated run finishes it.

**Regression found on the way.** After [the change to the dating of gaps](recover-rolls-back-old-gap.md), a run that was killed after the creation left old packs beyond the log's end, and the next reported damage. The packs of a name with an upload marker now date nothing.

**Limit.** No ID outlasts a rename. For a fork, after a repack under the middle name, or without two adjacent logs, nothing proves that both names hold one repository, so both are kept, as when the old name's log predates a rename.

**Cost.** One PUT for each slot up to the original freeze.

**Tests.** `TestMiddleNameOfTwoRenamesWithoutALogBecomesARedirect` kills the run at each write. `TestMiddleNameIsNoRedirectToAnotherRepository`.
