# `verify` advised a `gc` that changed nothing

**Found by.** A tester of changes (a model).

**How it showed.** After a restore that lacked a source's log, `verify` of an intact fork exited with 5 for hours.

**Cause.** It ignored retained packs only with a replacement pin, which an absent source cannot take.

**Fix.** It ignores them for such a source too. Their owner keeps them, and `verify` still reads them.

**Test.** `TestOrphanPinStaysWhileADeletedDescendantNeedsIt`.
