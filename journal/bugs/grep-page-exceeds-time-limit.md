# A page of a search ran far beyond 10 s

- **Found by** an independent model test of hangs and memory.
- **Symptom.** `\w{1000}\d` on one file of 16 MB took over 45 s.
- **Cause.** The time was checked only after each file, and a later page matched the skipped lines again.
- **Fix.** It is checked after each 64 KiB of compared lines. The cursor holds the last of them, and the next page only counts the lines up to it.
- **Rejected.** A check after each line: on a store that takes 10 s to load the file, each page would advance by one line.
- **Second fix.** One line was still matched whole, at about 10 s per MiB with 1,000 active states, because package regexp cannot resume. A line above 64 KiB now runs on a simulation of the
  pattern's `syntax.Prog`, 4 KiB at a time. Its offset and its set of at most 2,000 instructions go into a field of the cursor that searches did not use, so 0.4.0 accepts the cursor and restarts the line.
- **Rejected.** Skipping such a file loses matches. Overlapping windows work only for patterns of bounded length.
- **Cost.** About 100 lines that repeat what package regexp does, and up to 460 more bytes in a cursor. The whole search takes as long as before, in more pages.
- **Test.** `TestSearchPageEndsInsideAFileAfterItsTimeLimit`, `TestSearchPageEndsInsideALineAfterItsTimeLimit`, `TestResumedComparisonEqualsPackageRegexp`.
