# Another tenant's fork of the same template blocked `namespace purge`

**Found by** an independent model test of off-boarding.

**Symptom.** Two tenants had forked one template, and each had added an empty file. The purge of one exited with 4 on every run, and asked to rewrite the refs of the other. `erase-logs` then erased nothing.

**Cause.** Every repository with the same root counted as a holder, also one that descends from no repository of the tenant.

**Fix.** In a namespace purge, a repository is a holder only if it or an ancestor has had a name in the namespace, or a name of a purged repository. One whose ancestry a log has lost still counts.
`packlog purge` is unchanged, since a sibling may well have a secret.

**Test.** `TestOnlyADescendantOfTheTenantHoldsAnEqualObject`, `TestDeletedSiblingWithAnEqualObjectIsNoHolder`. `TestForkOfAFormerNameInAnotherNamespaceIsAHolder` guards a true holder, and also passes without the fix.

**Cost.** No request. What was pushed or merged from the tenant into such a sibling is not reported, as for [the source itself](template-blocks-namespace-purge.md).
