# `repair` made a damaged upload live

**Found by.** the third operator tester (a model).

**How it showed.** A slot was lost and one bit of its upload flipped. `repair` exited with 0, and every full clone failed.

**Cause.** `CheckClosure` read the pack, but discarded all problems of the kind `pack`, so that old damage would not block a repair.

**Fix.** Damage to a pack of a rebuilt slot is an error that names its key.

**Test.** `TestRepairRefusesToCommitADamagedUpload`.
