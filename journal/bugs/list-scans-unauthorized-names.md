# One page of the list scanned the names that the token cannot read

- **Found by** the fourth tester of growth (a model).
- **Symptom.** A token for `acme/app` listed a bucket with 10,000 names `acme/app-task-N`. The page took 7 s and 102 listings, and 62 s and 912 with `limit=10`.
- **Cause.** A whole name was scanned as a prefix, and every listing asked for only `limit + 1` keys.
- **Fix.** A pattern without `*` needs no scan. After an excluded name, each listing asks for 1,000 keys. Cursors are unchanged.
- **Wrong guess.** Enlarging every continued listing doubled the requests of an ordinary page over many namespaces.
- **Still open.** A pattern with text after a `*`, such as `acme/*-docs`, costs one listing per 1,000 excluded names, and `*/docs` also
  one per namespace. To end a page among them, its cursor would have to hold a name that the token must not learn. Encrypting
  it needs a secret that all instances share, which the configuration does not guarantee.
  **Failed attempt:** Ending a page after 1,000 excluded names. With 6,000 of them, the cursors held six names that the token may not read, and the whole list took 7 pages, 14 listings and 700 ms, instead of one page, 8 listings and 400 ms.
  An encrypted cursor would hide the names, but not shorten the list: the store lists only by prefix, so a complete answer must read every name under `acme/`.
  `TestListBoundsTheExcludedNamesOfAPage` is expected to fail.
- **Test.** `TestPatternWithoutWildcardSelectsOnlyItsName`, `TestListPagesThroughExactNamesAndPrefixes`, `TestListSkipsExcludedNamesInFullListings`.
- **Cost.** A whole name without a repository now counts towards `limit`, as a deleted one does.
