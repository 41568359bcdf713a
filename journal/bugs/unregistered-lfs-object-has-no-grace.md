# `gc` before a `repair` deleted a Git LFS object at once

- **Found by** a model, once, during other tests.
- **Symptom.** The slot of a deletion was overwritten. `gc` then deleted an acknowledged Git LFS object, although `repair` has a grace period.
- **Cause.** If the state lacks the registration of a deleted repository's first object, no pin covers its prefix. Such a prefix had no grace period.
  In a scratch test that overwrote a slot in several hundred short histories, 14 lost an object, and each had that first registration in one of the slot's two versions.
- **Fix.** An object stays for a grace period after it was written, like an orphan pack. None of those histories loses one now.
- **Test.** `TestUnregisteredLargeObjectOfADeletedRepositoryHasAGracePeriod`.
- **Cost.** No request. A purge has no grace period, and is not affected.
