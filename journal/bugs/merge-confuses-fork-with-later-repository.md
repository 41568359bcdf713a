# A running merge took a later repository of its fork's name for the fork

- **Found by:** an independent model test of changes. The second symptom showed in the test for the first.
- **Symptom:** A fork was renamed during a merge, and its old name was used again. The merge got 404, "was deleted during the request". If the new repository had
  the same branch, the merge landed the source although the fork had withdrawn it.
- **Cause:** The request held only the fork's name. [Each attempt](merge-lands-withdrawn-source.md) followed a rename only while that name was a redirect.
- **Fix:** The request also holds the slot that created the fork, and each attempt locates that repository under its current name. A fork that was deleted and created again counts as deleted.
  A request of release 0.4.0 lacks the field, and is treated as before.
- **Test:** `TestMergeFollowsARenamedForkWhoseNameIsReused`.
- **Cost:** A few bytes for each source of a fork. After a reuse of the name, an attempt searches the rename in that name's log.
