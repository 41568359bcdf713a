# A branch that a template had deleted blocked the purge of a tenant

**Found by** an independent model test of the life cycle of names.

**Symptom.** A tenant had forked a template, which later deleted a branch. `namespace purge` asked to rewrite the template and an unrelated fork.

**Cause.** A deleted fork owned every inherited object that the current refs of its source did not reach.

**Fix.** In a namespace purge, it owns no object that a source in another namespace stores or has a record of.

**Rejected.** Excluding only the inherited packs: a fork may have copied them, and a repeated purge no longer has them.

**Test.** `TestObjectsThatATemplateHasDiscardedDoNotBlockThePurgeOfItsFork`.

**Cost.** What was merged from the tenant into such a source is not reported either.
