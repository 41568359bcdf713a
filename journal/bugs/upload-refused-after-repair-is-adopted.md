# A reloaded log adopted the upload that its author refused after a repair

**Found by** a tester of the fixes (a model).

**How it showed.** A push was uploading while `repair --force` dropped its parent commit, and got "outcome unknown". A later batch committed it, and clones failed.

**Cause.** An anchor identifies one slot. The repair changed an earlier one, so the anchor still matched.

**Fix.** A `Reader` records the head of the first listing that shows a repair marker. It adopts no upload whose anchor is at or before that head, if the upload was stored less than an hour after the marker. A live author still commits its own.

**What remains.** Uploads of 0.2.0 have no anchor, and an instance that [has not detected the repair](busy-instance-decides-on-state-before-repair.md) can write a later one.

**Test.** `repolog/repair_adoption_test.go`.

**Cost.** For an hour after a repair, the first pushes after a load are not batched across instances.
