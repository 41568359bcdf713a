# A fork's own copies omitted its inherited Git LFS objects

**Found by** an independent model test of backups.

**How it showed.** `create` named only the damaged source, but `restore NAME` of its fork failed.

**Cause.** The fork was reopened from its manifest, which lists no inherited object.

**Fix.** It takes the objects from the fork's whole log. The state would not do: that of a deleted or renamed fork has none.

**Cost.** That log is read once from the backup.

**Test.** `TestForkOfADamagedSourceIsRestoredWholeAndOutlastsCollection`.
