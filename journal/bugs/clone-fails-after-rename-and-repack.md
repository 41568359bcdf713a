# A clone failed after a rename and a repack

**Found by** the collect tester (a model).

**Symptom.** A clone that began before a rename ended with an error once collection under the new name had replaced the packs.

**Cause.** A reader looked for the replacement of a pack in the newest state of the same name. That was empty, or another
repository's.

**Fix.** The refresh of a snapshot uses `LocateRepository`, so it follows renames and never moves to a later repository of the
name. `OpenObjectsWithSourcePack` had a related mistake: for a renamed fork it compared slots of two different logs, and could
read the pack of a repository that had reused the source's name.

**Test.** `TestReaderFollowsItsRepositoryToARepackUnderTheNewName` and
`TestRenamedForkReadsNoPackOfALaterRepositoryWithItsSourceName`.

**Cost.** A renamed fork of a source that was not yet repacked no longer borrows the source's bitmaps.
