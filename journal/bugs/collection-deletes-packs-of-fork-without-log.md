# Collection deleted what `recover` had kept for a fork without a log

**Found by** an independent model review of the manual, which stated the limit.

**Symptom.** A copy lacked a fork's log, and the end of its source's. `recover` reported the fork and kept the source's uploads, but the next collection deleted them. So did a repack of the source's live packs, if its log lacked only the pin.
A sweep also wrote fences into the missing log, and deleted the only upload of such a name. After the advised copy of the log, the fork was lost.

**Cause.** Nothing in the bucket told collection of the finding.

**Fix.** `recover` stores the unchecked links that `repair` uses for the same doubt. Each name with an unknown state links to itself, which stops its collection. Each name whose log is behind links to one of them, which stops its own.
A run that finds every state known has linked every fork, and deletes all unchecked links. A `repair` of the source keeps such a link.

**Holes that an independent model test of the fix found.** A `repair` of the one name to which a source linked deleted that link, although a fork's log was still missing. It now moves the link to a name that stays blocked, and never unblocks a name without a log:
`TestRepairOfAnotherNameWithoutALogKeepsTheSourceLinked`, `TestRepairOfAForkDoesNotPermitTheCollectionOfItsSourceWithoutALog`.
A name that was reported for an old upload without its last slot got no link, so a sweep deleted that upload. Its state now counts as unknown: `TestCollectionKeepsTheOldUploadOfAReportedLastSlot`.

**Rejected.** Not recording the location stops the whole bucket, and does nothing on the original. A link from every source to every unknown name needs their product in keys, which each sweep lists.

**Limit.** Release 0.4.0 ignores these links. A source of which the copy has neither the pin, its announcement nor any later key is not stopped, since it equals an unrelated repository.

**Cost.** One PUT and one DELETE for each such name. Until the operator has resolved the damage, `gc` and purges of those names fail, and their garbage stays.

**Tests.** `TestCollectionKeepsWhatAForkWithoutALogMayHaveInherited`, `TestCollectionKeepsTheOnlyUploadOfANameWithoutALog`, `TestRepairOfASourceKeepsItsLinkToAForkWithoutALog`, `TestInterruptedDiscardOfAMissingLogLeavesNoLink`.
