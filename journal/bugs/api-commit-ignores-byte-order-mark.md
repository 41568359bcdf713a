# An API commit ignored a byte order mark

**Found by** an independent model test of contents.

**Symptom.** Under `working-tree-encoding=UTF-16LE-BOM`, content with a big-endian mark got 201, and other text than `git add` stores.

**Cause.** The name's byte order took precedence over the mark.

**Fix.** A mark decides under a name that ends in `-BOM`, as in git. Under `UTF-16LE` or `UTF-16BE`, the opposite mark gets 400.

**Test.** `TestCommitStoresAWorkingTreeEncodingAsUTF8`.

**Cost.** None.
