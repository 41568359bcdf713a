# A repeated restore reported no problem for a repository of an earlier snapshot

**Found by** an independent model test of the fix that repeats a shard whose reads the backup's store had failed.

**How it showed.** A restore omitted a repository, which the operator restored by name from an earlier snapshot. The repetition of the whole restore then exited with 0, and the repository kept the earlier state.

**Cause.** A shard is repeated until an instance has recorded its location, but commands that write record none. The repetition took the `latest` checkpoint of the other log as its own mark of completion. Without that checkpoint it appended the snapshot's slots to the other log.

**Fix.** In a repeated shard, a stored slot 1 is compared with the snapshot's. If they differ, that log gets no slots, checkpoint or fences, and the name is reported, with the forks that inherit its files.

**Cost.** A repetition reads slot 1, the manifest and the first bundle of each restored repository in a repeated shard. Each restore does so for a damaged repository with linked forks.

**Test.** `TestRepeatedRestoreReportsAndKeepsALogThatAnotherCommandHasCreated`.
