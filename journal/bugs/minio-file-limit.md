# An empty listing gave stale refs and 404

**Found by** the core tester (a model). At its limit of open files, MinIO answered LIST with status 200 and no keys.

**Cause.** A listing was taken as proof of the head. MinIO's directory walk skips any entry that it fails to read, so it can also omit only
the newest slot.

**Fix.** A listing proves the head only if it has slots, they are consecutive, they reach every known slot and checkpoint, and the store is
not MinIO. Otherwise the reader probes until a slot is absent. A directory marker no longer parses as a slot.

**Test.** `repolog/listing_test.go`, `TestOnlyListingsOfMinIOMayOmitKeys`, `TestParseSlotKeyRejectsDirectoryMarkersAndPartialFiles`.

**Wrong guesses and alternatives.** Probing after every listing would add a round trip to each cold read on stores whose listings are
complete.

**Cost.** One round trip for a name without a log. On MinIO, one GET per listing of a log, and one round trip unless the instance is warm
and nothing changed.
