# Commands that once printed too little (not reproduced)

**Found by.** Known from earlier fault runs.

**How it showed.** `repo list` once returned nothing, and `packlog log` once too little. `verify` called 8 repositories damaged while their store was
being erased. Two clones ended with `bad pack header`.

**Cause.** An empty list was reproduced on MinIO at its limit of open files, and listings there are now confirmed. Those 8 repositories were in fact
losing their keys. Git prints `bad pack header` for any response that ends before its pack. The short log has no known cause.

**Fix.** None beyond that of the listings.

**Test.** `TestReadingCommandsPrintEverythingOrFail` makes 40% of the store's requests fail, and fills the output's disk. It found no short output
with exit code 0.
