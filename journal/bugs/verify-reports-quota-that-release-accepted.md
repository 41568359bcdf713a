# `verify` reported a push that release 0.4.0 had accepted as damage, and `repair` could not rebuild its slot

**Found by** an independent model test of a rolling upgrade. The failure of `repair` was found by a test of this fix.

**Symptom.** A new instance uploaded the push of a token with `--max-refs 1200`, another write took the last ref, and an instance of 0.4.0 accepted the upload. `verify` and `repair` then exited with 5 for good.
If that slot was lost, `repair` could not rebuild it. Neither could it rebuild a merge that 0.4.0 had accepted after the deletion of its source.

**Cause.** 0.4.0 ignores `RefQuota.IsExact`, but stores an accepted push as the key of its pack, which still has the field. `verify` decided it again by the exact rule. `repair` decides the uploads, which keep every field.

**Fix.** `verify` checks a quota in a pack's key by the rule of 0.4.0, which accepts whatever the exact one does. That also holds for slots which exist already.
If no order of the uploads satisfies the current rules, `repair` searches again, without `IsExact` and `RequiredRefs` in the uploads that the bucket or `--prefer` shows to be accepted.

**The other fields.** An operation with `RequiredRefs` is never stored as a key. `ChecksPeeledTags` can be, but only admits more, and `repair` rebuilt a slot in which 0.4.0 had rejected such a tag without a change.

**Rejected.** Clearing the field when a slot is decoded: the record would then encode to other bytes than those of its hash. Relaxing the rules in the first search, in which they order a merge before the deletion of its source.

**Test.** `TestQuotaInTheKeyOfAPackIsVerifiedByTheRulesOfTheLastRelease`, `TestRepairRebuildsASlotThatTheLastReleaseDecidedByItsOwnRules`.

**Cost.** `verify` cannot tell if a current instance wrongly accepted such a push beyond a quota of over 1,000 refs. A `repair` that fails may search twice, for about 10 s of CPU time each.
