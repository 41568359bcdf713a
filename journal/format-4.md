# Format version 4

## Problem

Release 0.5.0 shared format 3 with 0.4.0, whose decoder drops unknown fields. So new facts were stored in forms that 0.4.0 would decide alike:
a rejected merge as a stale update, a checked tag as an empty batch of merges, a fence as a push to an absent ref. Cheap deletions,
promotions and the removal of Git LFS objects each need a fact that no such form can carry.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Mixed fleets | None. The first slot of version 4 is the fence; 0.3.0, 0.4.0 and 0.5.0 refuse it in tests, and delete nothing. | A switch that writes version 3 until the fleet is replaced, which needs every disguise for good |
| An unknown field | The error of an unknown version, also inside a decision or a key | The error of damage, after which readers delete a checkpoint and `repair` replaces a slot |
| Unknown fields of earlier versions | One strict decoder. A comparison of all releases' types found one removed field, in a merge request, which is read again. | A lenient decoder for them. The decoder of a slot's decisions does not know the version. |
| A decoded slot of version 3 that is encoded again | Keeps its version | Version 4, which changes its hash in a restore or a recovery, and the rules by which `verify` decides it |
| A pending upload of version 3 | May be committed, since it has a position and preconditions | Ignoring it, as for version 2 |
| The checkpoints of a backup and of its restore | Version 3 while the log ends in an earlier version | None, as for versions 1 and 2: the first reader of a restored log would replay all of it. Version 4: see below. |

`verify` now applies the relaxed rules of 0.4.0 only to slots of version 3.

## What a second, model-labelled reading found

- The manual's rollback failed: a restore wrote checkpoints of version 4, so 0.4.0 and 0.5.0 refused every restored repository. The restore recognized an earlier log by its
  lack of a slot hash, and only a fixture of version 2 was tested. The backup of the upgrade's first step had such checkpoints too, which the old fleet's scheduled backups must read.
- A restore also appended fences of version 4 to a damaged source whose fork it had linked, so the rollback lacked that repository. They have version 3 while that log and its holders do.
  Version 2 has no writer any more, so the manual states that exception for 0.3.0.
- An unknown request flag, decision form, verdict or status still counted as damage. A longer CBOR array still does, so that needs a new version.
- No release stored a rule with an expiry below 60 s, accepted or rejected: each refused it before the upload. So moving that minimum out of the log changes no stored verdict.
- 0.5.0 wrote three repositories with over 22,000 refs, deletions, expiry rules, merges, forks and a backup. This release then pushed, repaired two lost slots of version 3, expired refs,
  collected, verified, continued the backup and restored it, with equal refs throughout. 0.5.0 refused a lone checkpoint or purge record of version 4 and kept both, and treated such an upload as abandoned.

## An unacknowledged withdrawal

A fork's deletion was acknowledged although its fence in the merging repository had failed, so the source could land after `ok`.
It now gets "outcome unknown", and a copy with its idempotency key repeats the fence. A rename still ignores a failed fence: otherwise a fault of
another repository would keep it frozen.
