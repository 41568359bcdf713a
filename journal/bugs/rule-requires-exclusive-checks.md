# A rule could require checks that exclude each other

**Found by** an independent model test of access control.

**Symptom.** A rule with the checks `ci` and `ci/lint` was accepted. Their refs cannot both exist, so no commit could pass it.

**Cause.** Each name was validated alone.

**Fix.** The request is refused, and names both checks. The log's rule is unchanged, so stored slots keep their verdicts.

**Test.** `TestNewRuleRequiresNoChecksWhoseRefsExcludeEachOther`.

**Cost.** None.
