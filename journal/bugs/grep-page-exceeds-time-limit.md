# A page of a search ran far beyond 10 s

- **Found by** an independent model test of hangs and memory.
- **Symptom.** `\w{1000}\d` on one file of 16 MB took over 45 s.
- **Cause.** The time was checked only after each file, and a later page matched the skipped lines again.
- **Fix.** It is checked after each 64 KiB of compared lines. The cursor holds the last of them, and the next page only counts the lines up to it.
- **Rejected.** A check after each line: on a store that takes 10 s to load the file, each page would advance by one line.
- **Still open.** One line is matched whole, because package regexp cannot resume. With 1,000 active states, each MiB of it takes about 10 s. Cancellation ends it.
  Skipping such a file would lose matches. `TestSearchPageEndsInsideALineAfterItsTimeLimit` is expected to fail.
- **Test.** `TestSearchPageEndsInsideAFileAfterItsTimeLimit`.
