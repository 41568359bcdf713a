# `namespace purge` missed a fork under a former name of the source

**Found by** an independent model test of off-boarding. It is a regression of [the exclusion of a source's objects](template-blocks-namespace-purge.md).

**Symptom.** A tenant's repository was a fork of `vendor/app`. That was renamed or deleted, and the tenant's repository was forked to the free name. The purge exited with 0, while the new `vendor/app` served the tenant's files. Release 0.4.0 exited with 4.

**Cause.** The objects of a source were those of every pack and record under its names, and so also those of a later repository there.

**Fix.** Only the packs and records of the source's own repository count, under each of its names. The other searches of a purge already attributed them that way.

**Test.** `TestForkUnderAFormerNameOfTheSourceIsAHolder`.

**Cost.** For each later name of a renamed source, the purge reads the slots up to its last creation.
