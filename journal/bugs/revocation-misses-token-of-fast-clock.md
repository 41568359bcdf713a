# A revocation missed a token from a fast clock (partly open)

**Found by.** The tester of known bugs (a model). A later reading (by a model) found the slow host.

**How it showed.** On a host 60 s ahead of the store, `token revoke --subject` exited with 0, and a token that the same host had just issued stayed
valid. After the first fix, a host up to 30 s behind the store still missed the newest tokens of an issuer with the right time.

**Cause.** The token had the host's time, and the revocation the store's. A difference of up to 30 s counted as none.

**Fix.** The revocation has the later of the host's time and an upper bound of the store's. Entries still expire by the store's clock. An `iat` more than
a day ahead, such as one in milliseconds, counts as unknown, so every revocation of the subject covers it.

**Cost.** The command waits until a new token is valid: 1 to 2 s, where it was up to 1 s, plus its host's lag of up to 30 s.

**Test.** `TestRevokeCoversTheTokensOfItsOwnFastClock`, `TestRevokeOnASlightlySlowHostCoversATokenWithTheStoreTime` and `TestRevocationCoversAnIssueTimeInMilliseconds`.

**Why a third host cannot be covered.** Take two runs with a revocation at 12:00, and a request with the token at 12:10.

| Run | The issuer's clock | Signs at | `iat` | Required answer |
|---|---|---|---|---|
| 1 | 6 minutes ahead | 11:59 | 12:05 | 401 |
| 2 | Right | 12:05 | 12:05 | 200 |

Signing needs only the key, in `token create`, in `ssh-keygen` and in other programs. So the bucket, the token and every clock that packlog can read are
the same in both runs, and any server answers one of them wrongly. These changes do not help:

| Change | Result |
|---|---|
| Refuse a future `iat`, or record such a token as revoked | The holder waits until 12:05. `exp` is late by as much, so the token keeps its whole lifetime. |
| A margin | It refuses the replacement token for as long, and a clock that is further ahead still escapes. |
| The list's revision as a claim | Every issuer would need the bucket. Tokens without it are as before. Earlier releases are no obstacle, since `jti` could hold it. |
| A revocation that ignores `iat` | It refuses the replacement token too, so it cannot be the default. |

`TestRevocationCoversATokenFromAnotherHostWithAFastClock` is expected to fail.
