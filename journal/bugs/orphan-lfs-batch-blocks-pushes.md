# An orphan upload with many Git LFS objects blocked pushes

**Found by** the eleventh tester of changes (a model). After a crash in a merge with 256 objects, all pushes waited for 14 s.

**Cause.** [The check of a restored upload](restore-commits-missing-repack.md) read each object in turn, and the combiner waited for it.

**Fix.** A combiner skips an upload that needs more than 8 such reads. Its author, if alive, commits it.

**Test.** `TestCombinerSkipsAnOrphanWithManyLargeObjects`.
