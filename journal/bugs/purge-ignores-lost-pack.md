# A purge exited with 0 although it could not know a lost pack's objects

**Found by.** The reviewer of the manual (a model), by reading.

**How it showed.** A deleted repository had lost the pack with a secret, and its fork stored a copy. The purge found no holder.

**Cause.** [An earlier fix](lost-pack-blocks-removal.md) treated such a pack as empty.

**Fix.** It leaves a purge record without objects. A purge then names the relatives as `unverified` and exits with 4, unless `--object` is given.

**Test.** `TestPurgeOfALostPackIsUnverifiedWhileAForkStoresObjects`.
