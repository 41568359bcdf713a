# A repository named `.sgwtmp` got 404 on versitygw

**Found by** the core tester (a model). versitygw omits directories of that name from listings, so other instances did not see acknowledged
pushes.

**Cause.** An empty listing was taken as proof of an empty log.

**Fix.** [Readers probe after it](bug-minio-file-limit.md). `repo list`, collection and rclone have only listings, and still omit that
repository.

**Test.** `TestIncompleteListingDoesNotProveTheHead`. `TestRepositoryThatTheStoreDoesNotList` clones it, and is expected to fail at `repo
list`.

**Cost.** A cold read of that repository probes every slot after `latest`.
