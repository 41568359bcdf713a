# `recover` redirected two names to each other

**Found by** an independent model test of [the redirect of a middle name](recover-revives-middle-name.md), which caused it.

**Symptom.** A repository was renamed from a to b, to c and back to b, and the copy lacked the log of b. After `recover --discard-missing-logs`, all three URLs answered 404, and the repository was `b-recovered-1`.

**Cause.** The first rename took b, so the last got another name. Only then was b redirected to c.

**Fix.** Renames whose repository has provably moved on are recovered first, and such a name is redirected before another rename asks for it.

**What failed.** That alone gave the repository its name, but a still answered 404: a redirect leads through a name that is used again only if the rename's pin remains, and recovery placed none.
The same happened if a user took the middle name later. Recovery now places a replacement pin, which claims no packs of the lost slots, so the links stay.

**Cost.** One more slot for each redirected middle name.

**Tests.** `TestRenameBackToAMiddleNameWithoutALogGetsThatName` kills the run at each write, in both orders of the names. `TestRedirectLeadsThroughARecoveredMiddleNameThatIsUsedAgain`.
