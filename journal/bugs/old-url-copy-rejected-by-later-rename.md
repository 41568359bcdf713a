# A further rename rejected the copy of an applied push

**Found by** the third record tester (a model). No release had this bug.

**Symptom.** The copy went to an old URL while the current name was renamed again, and got `ng`.

**Cause.** [Only the first name's redirect](old-url-copy-is-rejected-after-apply.md) gave an unknown outcome. The successor's verdict was passed on, although a redirected name
no longer searches its former names.

**Fix.** A keyed push that the successor rejects after its own rename or deletion has an unknown outcome.

**Test.** `TestCopyOfAPushIsNotRejectedByARenameOfItsSuccessor`.

**Cost.** None.
