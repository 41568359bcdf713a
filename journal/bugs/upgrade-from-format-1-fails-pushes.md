# A rolling upgrade from 0.1.0 fails pushes

**Found by.** Known from the runs on separate machines.

**How it showed.** 13% to 27% of the pushes failed during the roll. Release 0.1.0 also rejects the keyed copy of a push that it has applied.

**Cause.** It cannot read a slot of format version 2, and has no idempotency keys.

**Fix.** None is possible in a later release for the second part, in which only 0.1.0 takes part. For the first, new instances would have to write
version 1, which lacks the observed slots and request IDs that keep a repeated push from undoing a rollback. That would trade clean refusals for lost
updates.

**Test.** `TestInstanceOfFormat1AcceptsPushesDuringAnUpgrade` is expected to fail. `TestRollingUpgradeLosesNoAcknowledgedPush` shows that nothing is
lost.

## The 64 violations of the first run

[That run](../separate-machines.md#runs-of-format-version-2) abandoned requests, which `chaos --upgrade` does not. Its record was not available, so its workload was
repeated on one machine: 600 clients for 75 s on 12 instances and 4 cores, with `--grace 0s --sweep-interval 30s`. The roll began after 25 s, and took about 40 s.

| Clients | Instances | Operations | Refusals by 0.1.0 | Refusal taken for success | Late change by 0.1.0 |
|---|---|---:|---:|---:|---:|
| Those of `3b9ac0e`, before `--upgrade` | 0.1.0 to `3b9ac0e` | 67,779 | 14,204 | 15 | 16 |
| The same | Only 0.1.0 | 63,345 | 0 | 0 | 10 |
| Current, with `--upgrade` patched to abandon requests | 0.1.0 to current, twice | 125,043 | excused | 0 | 23 |
| Current | Only current | 44,762 | 0 | 0 | 0 |

These runs had no other violation, and both kinds are those that the first run suggested:

- **A refusal taken for success** is a fault of the clients, which updated their model after status 500.
- **A late change** is a bug of 0.1.0: it applies an abandoned deletion, push or setting after later changes, and so can delete a repository that was restored
  or pushed to. In each case the log has that operation in a slot of version 1, validated several slots earlier. Later releases
  [reject it](../preconditions.md), also if 0.1.0 uploaded it, as `TestAbandonedPushOfThePreviousReleaseGetsPreconditions` shows. They cannot stop an old instance from writing such a slot.

The old clients cannot judge the current release. A run with them also reported two answers that were added on purpose: 404 for the former name of a
deleted repository, and an unknown outcome for a repeated push.

**Since 0.4.0** an upgrade replaces the whole fleet at once, so the tests of a rolling one are gone.
