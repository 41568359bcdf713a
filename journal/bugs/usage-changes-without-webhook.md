# The manual said that webhooks name every change of stored bytes

**Found by** an independent model test of the operator's tools.

**Symptom.** A usage report that read only the repositories with a webhook missed a Git LFS upload of 5 MB that no push followed, and kept 5 MB that a pruning had removed.

**Cause.** Uploads, repacks and prunings deliberately are no events: they change no ref, and consumers would get several messages for each push. The sentence in the manual ignored them.

**Fix.** The manual says to read every repository. The fields themselves were right.

**Test.** None, since no code has changed.

**Cost.** A report reads every repository.
