# Leads on the default branch and on logged paths

- **A default branch that no client can store** (`HEAD/x`, or 300 bytes): clones with git 2.39 and 2.56 succeed, as for any absent default branch. With the long name, git cannot commit until the user switches branches. Unchanged.
- **Values of a query in logged errors:** by a model's reading of `browse` and `api`, each error that quotes one has status 400 or 404, which log only the status text.
  A failed archive logs two file paths, which come from the tree and not from the query. Unchanged.
