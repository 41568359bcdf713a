# The variables of negated flags were ignored

**Found by.** The operator tester (a model).

**How it showed.** With `PACKLOG_NO_MANIFEST_IN_KEY=true`, ref names still appeared in keys.

**Cause.** Only the positive name of a flag had a variable.

**Fix.** `PACKLOG_NO_FLAG` applies to every flag that can be negated. A contradiction between the two variables is an error.

**Test.** `TestNegatedFlagsAreVariables`.
