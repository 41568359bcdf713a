# An API commit could add a Git LFS pointer without its object

- **Found by:** an independent model test of cases from public bug reports.
- **Symptom:** A commit of a pointer got 201, and every clone with git-lfs then exited with 128.
- **Cause:** Only git pushes set `RequiresLargeObjects`. That was [deliberate](first-push-omits-lfs-objects.md), but the manual says that such a commit is validated like a push.
- **Fix:** API commits have the same check, with the same exemptions.
- **Cost:** A program that commits before it uploads must upload first, or send the push option.
- **Test:** `TestCommitRequiresTheObjectOfANewLFSPointer`.
