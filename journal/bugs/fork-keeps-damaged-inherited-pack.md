# A new fork kept a damaged inherited pack

- **Found by** a model, once, during other tests.
- **Symptom.** A pack was corrupted, its objects were pushed again, and the repository was forked. `gc FORK --retention 0s` exited with 0, and `verify FORK` still reported the pack.
- **Cause.** The inherited packs were read only if the fork had a pack of its own, but the replacement may be inherited too.
- **Fix.** They are read whenever the fork has two packs. A fork from before the second push does not have its objects, and needs its own push.
- **Test.** `TestCollectionDropsADamagedPackWhoseReplacementIsInheritedToo`.
- **Cost.** That command, and so a purge, also reads the inherited packs of a fork without pushes.
