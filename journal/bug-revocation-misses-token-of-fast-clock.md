# A revocation missed a token from a fast clock

**Found by.** The tester of known bugs (a model).

**How it showed.** On a host 60 s ahead of the store, `token revoke --subject` exited with 0, and a token that the same host had just issued stayed
valid.

**Cause.** The token had the host's time, and the revocation the store's.

**Fix.** The revocation has the later of the two times. Entries still expire by the store's clock. An `iat` more than a day ahead, such as one in
milliseconds, counts as unknown, so every revocation of the subject covers it.

**Test.** `TestRevokeCoversTheTokensOfItsOwnFastClock` and `TestRevocationCoversAnIssueTimeInMilliseconds`.

**Notes.** It remains for a third host. A token that a clock ahead by D signs before the revocation has the same claims as one that a right clock
signs D later, which must stay valid, and issuing leaves no trace in the bucket. Refusing a future `iat` only delays the token by D, and a margin
would refuse the replacement token for as long. `TestRevocationCoversATokenFromAnotherHostWithAFastClock` shows it.
