# Matching .gitattributes rules outlived its client, and blocked pushes

- **Found by** an independent model test of hangs and memory.
- **Symptom.** 40 abandoned pushes of 2 KB, with 500 rules `*[bbb...] filter=lfs`, computed for minutes and blocked their namespace's pushes.
  An abandoned API commit of 5,000 files under 50,000 literal rules used a core for minutes.
- **Cause.** A lookup scanned every rule, once per attribute, and had no context. The push's limit was a byte count meant for reads. Commits and merges had none.
- **Fix.** Every lookup goes through an `Evaluator`, which counts steps inside the glob matcher, checks the context about every millisecond, and has a limit.
  So that generated files with one rule per path stay far below it, literal rules are indexed by a hash, and one pass finds all attributes.
- **Rejected.** A context check per file: one name of 1 MiB against one rule takes seconds. A limit without the index: it would refuse the output of `git lfs track --filename`.
- **Cost.** Past 2 billion steps, about 10 s, a commit gets 413 and a merge a conflict with a reason. Past 250 million, every new pointer of a push counts as filtered, as it did past the old, lower limit.
- **Test.** `TestExpensiveLookupEndsWithItsContextOrItsStepLimit`, `TestLookupSkipsTheLiteralRulesOfOtherPaths`, `TestPointerSearchCoversOneRulePerFile`.
