# A repository named `.sgwtmp` got 404 on versitygw

**Found by** the core tester (a model). versitygw omits directories of that name from listings, so other instances did not see acknowledged
pushes.

**Cause.** An empty listing was taken as proof of an empty log.

**Fix.** [Readers probe after it](minio-file-limit.md). `repo list`, collection and rclone have only listings, so the embedded store now lists such directories.
On any other store, the first creation of that name tests with a temporary key whether it is listed, and is refused otherwise. An existing repository still opens.

**Test.** `TestIncompleteListingDoesNotProveTheHead`, `TestRepositoryThatTheStoreDoesNotList`, `TestNameIsRefusedOnlyIfTheStoreDoesNotListIt`.

**Rejected.** Escaping the name in keys would give it two logs during a rolling upgrade.

**Cost.** One more round trip for each push to that name, and three more for its creation.
