# A pruning was refused the disk space that it had reserved

- **Found by** the second core tester (a model).
- **Symptom.** On an idle instance, every pruning of a repository above a third of `--spool-size` failed, if it kept a blob above 8 MiB whose delta base it removed.
- **Cause.** The job reserved the whole share of maintenance. The blob's temporary files were then metered against the same share.
- **Fix.** The meters of background jobs belong to a tenant of their own, which gets its share of the remaining space.
- **Test.** `TestJobThatHoldsItsShareOfDiskCanUseTemporaryFiles`.
