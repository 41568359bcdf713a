# `repair` committed an upload of a lost history

**Found by.** The first tester of changes (a model).

**How it showed.** An upload that needed a lost pack survived one loss of slots. The repair of a later gap committed it with exit code 0, and every
clone failed.

**Cause.** Only combiners compared an upload's anchor with the log, and `repair` never read a pack.

**Fix.** An upload whose anchor contradicts a stored slot is omitted, unless later evidence needs it. An anchor inside the gap cannot be compared, so
the command also checks the closure of the planned state before it writes. That reads every live pack, as `verify` does; `--force` skips it.

**Test.** `TestRepairOmitsAnUploadOfALostHistory` and `TestRepairFindsAPushThatNeedsObjectsOfALostUpload`.
