# `repair` did not know the dependencies of a merge

**Found by** a model that read the code after merges had gained required refs. No run showed it.

**Symptom.** `repair` could take a recorded merge and its upload for different changes, or call the acceptance of a merge certain although a change of its source or of the settings may have rejected it.

**Cause.** It compared the whole batch, whose required refs a slot may advance, and its list of causes of a rejection lacked both dependencies.

**Fix.** It compares only the outcomes, and counts both as causes, which makes such a plan ambiguous.

**Tests.** `TestRequiredRefsDoNotDistinguishTheCopiesOfAPush`, `TestChangeOfARequiredRefOrOfTheSettingsCanRejectAPush`.

**Cost.** None.
