# An outdated instance did not mark a force push to the new default branch

**Found by.** An independent model test of the core.

**How it showed.** 5 s after the default branch had changed, a rewind of the new one through an instance with an old cached state had no `forced` in its event.

**Cause.** Ancestry is searched in the stored history only for the default branch and protected refs. The basis may have any age, and the log asks for another validation only for a protected ref.

**Fix.** If a branch update is not a proven fast-forward, the push confirms the settings on a fresh state, and is validated again if they have changed.
A rule in the log would have cost no request, but would have changed the verdicts of stored slots.

**Cost.** Up to one round trip for a force push, or a fast-forward over stored commits, of a branch that is neither the default nor protected.

**Test.** `TestOutdatedInstanceMarksAForcedUpdateOfTheNewDefaultBranch`.
