# A lost pack kept a deleted repository in the bucket

**Found by** the second operator tester (a model).

**Symptom.** A repository with a fork lost one pack and was deleted. Every collection and purge then failed, and its other packs
stayed.

**Cause.** Both first list the objects of every pack, so that a purge can search the forks for them.

**Fix.** Those lists skip a pack that is missing or damaged. The search for holders still fails on a damaged one, because it cannot show
that the objects are gone.

**Test.** `TestLostPackDoesNotKeepADeletedRepository`.

**Cost.** A purge searches forks for the objects of a lost pack only if `--object` names them.
