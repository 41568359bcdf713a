# versitygw overwrote a slot after an error of `getxattr`

**Found by** a core tester (a model). With EIO injected, two conditional PUTs of one slot both got 200, and the first push was lost.

**Cause.** versitygw 1.8.0 tests existence by reading the ETag attribute. It skips the condition after an error, and takes a file
without the attribute for an absent one.

**Fix.** The embedded store gives such a file an empty ETag. A separate versitygw keeps the defect, which packlog
[narrows](minio-slot-overwritten.md). The embedded store sends another `Server` header, and so avoids that cost.

**Test.** `TestEmbeddedStoreKeepsAFileWithoutAnETag`. `TestPushSurvivesAStoreThatOverwritesItsSlot` is expected to fail.

**Cost.** None.
