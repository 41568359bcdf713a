# Two kinds of withdrawal fenced no merge

**Found by** an independent model check of recorded load, by reading.

**Symptom.** A running merge landed a source that its fork had withdrawn: if that push also set an annotated tag in a repository with a ref rule, or if its client disconnected after the commit.

**Cause.** Such a push with a tag is stored with an empty batch of merges, and [the fence](merge-lands-withdrawn-source.md) skipped every operation with a batch. The fence also ran on the request's context.

**Fix.** The fence covers that form, and outlives the request. A client that disconnects before the verdict is like an instance that dies, which stays open.

**Test.** `TestDeletionBesideAnAnnotatedTagFencesMergesAlsoAfterItsClientHasGone`.

**Cost.** Such a push takes the listing of every other forced push.
