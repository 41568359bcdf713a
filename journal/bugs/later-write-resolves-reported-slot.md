# A later write, or a `repair` without effect, resolved a slot that `recover` had reported

**Found by** an independent model test of [the links for unknown states](collection-deletes-packs-of-fork-without-log.md).

**Symptom.** `recover` reported a name whose log lacked its end, and kept its uploads. Then a sweep repacked that name or finished a rename to it, and so wrote the missing slot.
The next `recover`, which the sweep's error advised, deleted the uploads and exited with 0. A `repair` that printed "the log has no gap" unblocked the name, and sweeps deleted them.

**Cause.** The link of the name to itself did not say what was missing. `recover` judged each run from the log alone, `repair` took the link for that of an interrupted search, and collection checked it only before deletions.

**Fix.** For a log that lacks its end, `recover` stores a second link with the last missing slot and the time.
- Collection writes nothing to that log: no step of its own run, no end of a rename to it, and no release of a fork's pin in it.
- `recover` resolves it if the log reaches that slot, the slot is not later than the report, and the log accounts for every pack, Git LFS object, announced change and pin of the name. The last condition needs no clock. Otherwise only `--discard-missing-logs` does, or the removal of all the name's slots and content.
- `repair` resolves it only by rebuilding that slot, and otherwise exits with 5 and names the way out.

**Rejected, not built.** A placeholder in the missing slot would stop clients too, but makes the repository unreadable. The time alone lets a slow clock cause a deletion; the keys alone miss a loss that left none.

**What failed.** The first version still reported a name whose keys the operator had deleted by hand, which an existing test caught. It also checked only packs, so a slow clock resolved a fork without any: `TestSlotOfASlowClockDoesNotResolveAReportedForkWithoutPacks`.

**Limit.** Clients, and release 0.4.0, can still write the slot. The name then stays reported, and a copy of the log replaces what they wrote.

**Cost.** One PUT and one DELETE for each such name, and in each later run two GETs and those of its undecided announcements. Sweeps do not repack it, and the collection of a fork that would release its pin there fails.
After a copy of the log, `repair` no longer suffices: `recover` must run, with the flag if the name has an orphaned upload or pin.

**Tests.** `TestCollectionAndRepairLeaveAReportedSlotMissing`, `TestSlotWrittenAfterTheReportDoesNotResolveIt`, `TestPushToTheNameOfAReportedForkDoesNotReleaseItsPin`, `TestCollectionFinishesNoRenameToAReportedName`, `TestCollectionReleasesNoPinInAReportedLog`.
