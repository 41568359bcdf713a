# Behind HAProxy, one repository's waiting clients blocked all others

**Found by** an independent model test of store faults. While 2,400 clients waited for a repository whose reads were throttled, `git ls-remote` in another namespace took 89 s through HAProxy, and 0.2 s directly.

**Cause.** All advertisements and small writes shared the 2,000 connections and the one queue of the backend `retrying`.

**Fix.** A repository gets at most as many of that backend's connections as stay free: half for the first, a quarter for the second, and so on. Its further requests use the backend `overflow`, with the same retries.
A fixed share would have been exhausted by a few repositories.

**Failed attempt.** Adding connections for `overflow` raised the need for file descriptors above 20,000, a common hard limit, at which HAProxy refuses to start. The two backends share the former 2,000.

**Cost.** One balancer forwards 1,300 such requests of one repository at a time, and 1,400 of many small ones, instead of 2,000.

**What remains.** Waiting clients still count toward the 6,800 that one balancer serves.

**Test.** `TestHAProxyServesOtherRepositoriesWhileSomeHoldTheirRequests`.
