# A claim blocked other namespaces

- **Found by** the third tester of changes (a model). It came with the fix of [the starved push](sibling-push-starvation.md).
- **Symptom.** While a push waited for a slow clone of its own repository, a clone in another namespace got 503, with 104 of 128 MiB free.
- **Cause.** The claim held back the whole pool, although the lease could not use it before its own tenant had released something.
- **Fix.** A claim applies only within its repository until that has drained, then within its namespace, and only then to the pool.
- **Test.** `TestLeaseThatWaitsForItsOwnTenantDelaysNoOtherTenant`.
