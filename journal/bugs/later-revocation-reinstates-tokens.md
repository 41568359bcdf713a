# A temporary revocation ended a permanent one

**Found by.** The tester of known bugs (a model).

**How it showed.** After a second `token revoke --subject` with `--revocation-ttl 5s`, a token that the first had revoked forever worked again.

**Cause.** The list held one entry per target, and the newer replaced the older.

**Fix.** An older entry stays if it lasts longer. It is stored under the target with a newline appended, so the format is unchanged: 0.2.0 applies the
newest entry and copies the others. `--replace` gives the former behavior, which is the only way to readmit a subject's authorized keys.

**Test.** `TestEachRevocationOfASubjectLastsItsOwnTime` and `TestRevokeShortensAnEarlierRevocationOnlyWithReplace`.

**Notes.** A nested field was rejected, because 0.2.0 would drop it when it writes the next revision.
