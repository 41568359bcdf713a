# A name's next owner could read the ref names and actors of a purged repository

**Found by** an independent review of the manual's caveats.

**Symptom.** After `namespace purge`, a token that was issued later for the same name read the former tenant's whole event feed, until the name was used again or its log erased.

**Cause.** A deleted repository keeps its feed, so that consumers can catch up.

**Fix.** Once the repository cannot be restored, a token that was issued after its deletion gets the feed from that deletion on, as every token does from a reuse of the name.

**Limit.** The issuer's clock dates the token. A token that is older than the deletion, or has no `iat`, still reads the feed; the first step of removing a tenant revokes those.

**Test.** `TestLaterTokenReadsOnlyTheDeletionOfAPurgedRepository`.

**Cost.** One read for the feed of such a repository. A consumer that is still behind at the purge, and renews its token, gets the deletion without the events before it. Webhooks and `packlog log` have them.
