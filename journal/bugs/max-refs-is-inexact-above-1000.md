# Concurrent pushes exceeded `--max-refs` above 1,000 refs

**Found by.** Its author (a model), who documented it as a limit.

**How it showed.** With a limit of 1,500 and room for 3 refs, more than 3 of 8 concurrent creations passed.

**Cause.** The writer of a slot read at most 1,000 refs for a quota, and took the others for absent.

**Fix.** A quota has a new flag that removes that bound, so stored slots keep their verdicts. No scan runs while all refs of the repository together fit the limit.
Refusing a creation that cannot be counted was rejected, since it is valid. So was a quota on the total count of refs, which another client's deletions would widen.
The rate stays a limit for each instance, as documented: a shared one needs a PUT for each write.

**Cost.** The slot's writer loads every ref under the pattern's prefix, which delays the other pushes of that slot. Not benchmarked.
An instance of 0.4.0 drops the flag and decides as before. A rejection is [stored for that release's rules](release-reports-new-verdicts-as-damage.md).

**Test.** `TestConcurrentPushesFillTheRefQuotaExactly`, with a limit of 1,500.
