# Leads on the operator's commands

Model-labelled.

| Lead | Result |
|---|---|
| On MinIO, `verify` exits with 1 and not 5 after a bit flip in a slot | Repeated, and kept. MinIO answers `503 SlowDownRead`, which does not prove damage, and the error names the key. Calling the slot damaged would invite the deletion of data that cannot be recomputed. |
| Without the permission to list multipart uploads, `doctor` offers a lifecycle rule, but `gc` exits with 1 | By the code, release 0.2.0 does the same, and a purge must not succeed while parts may remain. The advice was wrong, and now names the commands that fail. |
