# One of two concurrent erasures exited with 1

**Found by** an independent model test of the operator's commands.

**Symptom.** Two `namespace erase-logs` at once often ended with `superseded; run it again`.

**Cause.** Both append an erasure to the same log, and the one that lost that slot gave up.

**Fix.** It reads the log again, checks that it is still erasable, and repeats the erasure.

**Beside a creation** the command exited with 1 or 4, by timing, since only its first check counted a new repository as a name in use. Now every step does, and it exits with 4.

**Test.** `TestErasureThatAnotherOneOvertakesSucceeds` pauses one erasure at each of its requests. `TestNameThatIsTakenAtAnyRequestOfAnErasureIsReportedAsInUse`.

**Cost.** None without a race.
