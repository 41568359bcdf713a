# A squash or rebase garbled a commit in another encoding

- **Found by:** an independent model test with cases from public bug reports.
- **Symptom:** A squash replaced an EUC-JP author by the token's subject. A rebase wrote a UTF-8 committer under the source's `encoding` header.
- **Cause:** Neither converted the commit.
- **Fix:** Both convert it to UTF-8, as git does. An unknown encoding keeps its header.
- **Test:** `TestNewCommitsHaveTheDecodedAuthorOfTheirSource`.
- **Cost:** None.
