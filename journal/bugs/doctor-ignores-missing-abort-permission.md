# `doctor` passed without the permission to abort multipart uploads

**Found by** an independent model test of the operator's tools, with a policy on MinIO.

**Cause.** The check aborted the uploads under a new prefix, which had none.

**Fix.** It first starts an upload there, whose parts fail.

**Test.** `TestMultipartCleanupCheckAbortsAnUpload`.

**Cost.** Two requests. Without the permission, each run leaves one incomplete upload that has no part.
