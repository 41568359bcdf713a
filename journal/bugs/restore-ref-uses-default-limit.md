# A long ref name was reported as past its retention period

**Found by.** The second operator tester (a model).

**Symptom.** Under `max-ref-name-length = 4096`, `repo restore --ref` failed for a branch that had just been deleted.

**Cause.** The command applies the default limit, and every invalid verdict was reported as an expired value.

**Fix.** The limit does not apply to a restored ref, which has existed before. A name that clients cannot fetch is refused with its own reason.

**Test.** `TestRefThatWasCreatedUnderAHigherNameLimitIsRestored`.
