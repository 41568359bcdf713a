# Three small faults of the API

Testers (models) noted each without a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Deleting `d` and `d/x` in one commit got 400 | A deleted directory was not read | It is read if a change lies below it | `TestCommitDeletesADirectoryTogetherWithItsFile` |
| `openapi.yaml` had no `ETag` | It has its own handler | That uses the common function | `TestDescriptionHasAnETag` |
| The default branch `tags/z` was reported by a name that means a tag | `refs/heads/` was always removed | It stays if the rest is ambiguous | `TestShortenedBranchNamesTheSameRef` |
