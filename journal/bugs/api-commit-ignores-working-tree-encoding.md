# An API commit stored a UTF-16 file unconverted

- **Found by:** an independent model test of cases from public bug reports.
- **Symptom:** After a commit of the bytes of a work tree at a path with `working-tree-encoding`, every clone printed `failed to encode`.
- **Cause:** Only the attributes of line endings and Git LFS were applied.
- **Fix:** Valid UTF-8 is the stored form, since `content` and `raw` have that; under UTF-16 and UTF-32 only if it has no NUL. Other content is converted from those encodings or ISO-8859-1, as by `git add`, and otherwise gets 400.
- **Failed attempt:** The first fix converted every encoding of `x/text`, and refused UTF-8 that it could not encode. An independent model test found that its tables differ from those of iconv:
  git stores a Shift JIS backslash as U+00A5, so every API edit of such a file was refused, and a converted wave dash still broke clones. It also reserved the memory of a conversion for content that needed none, which gave 413 for a 12 MB file.
- **Cost:** Such a file is held in memory.
- **Test:** `TestCommitStoresAWorkingTreeEncodingAsUTF8`, `TestOnlyAConversionOfTheEncodingReservesMemory`.
