# One flipped bit in a large ref table made a repository unreadable on MinIO

**Found by** the sixth tester of changes (a model). With a table of 1.6 MB, every cold ref listing failed after 10 s.

**Cause.** MinIO truncates the body of a large damaged object. [The earlier fix](minio-damaged-checkpoint.md) counted only error statuses.

**Fix.** A truncated response also counts as a server error of that key.

**Test.** `TestRefTableWithTruncatedResponsesIsSkipped`.

**Cost.** One GET after each truncated response for a derived object.
