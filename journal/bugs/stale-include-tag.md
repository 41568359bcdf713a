# A fetch omitted a tag that was acknowledged before it began

- **Found by** the fetch tester (a model).
- **Symptom.** `git clone --single-branch --reference`, and fetches of libgit2 and go-git, exited with 0 without a tag that another instance had just listed.
- **Cause.** A request with a `have` took the tags for `include-tag` from cached state, on the assumption that its client asks again. Only `git fetch` does.
- **Fix.** Every request with `include-tag` uses fresh state, unless its own session listed the refs.
- **Test.** `TestIncrementalFetchIncludesTagFromAnotherInstance`, for both ways to end a negotiation in v0 and in v2.
- **Cost.** One store round trip for each such request over HTTP, which includes a plain `git fetch` that receives objects. [clone-results.md](../clone-results.md) shows why that is the minimum.
