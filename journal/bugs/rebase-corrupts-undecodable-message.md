# A rebase corrupted text that is invalid in its declared encoding

**Found by** an independent model test of clients.

**Symptom.** A commit with UTF-8 text and the header `encoding GBK` was rebased with replacement characters. Under ISO-2022-KR the author line became invalid.

**Cause.** A regression of [the conversion](merge-ignores-commit-encoding.md). It expected an error for invalid input, but the decoders substitute U+FFFD.

**Fix.** A commit is converted only if its identities and message all decode without a substitution, and the encoding keeps ASCII. Otherwise it keeps its bytes and header.

**Test.** `TestRebaseKeepsTextThatIsInvalidInItsDeclaredEncoding`.

**Cost.** None.
