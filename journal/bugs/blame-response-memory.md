# One blame exceeded the memory limit

- **Found by** an independent model test of hangs and memory.
- **Symptom.** The blame of a 3 MB file with 400,000 ranges took 300 MiB under a limit of 256 MiB, and 1.4 GiB with a path of 2,000 bytes.
- **Cause.** Every JSON page was encoded in one buffer. The ranges took 80 bytes each, in four copies, and nothing reserved them.
- **Fix.** Any page above 1 MiB is encoded twice: for its ETag and length, and then to the client. A range takes 24 bytes, and is reserved in addition to the comparisons.
- **Rejected.** Paging the ranges, which changes the API. A temporary file for every large response, which could fill the spool.
- **Cost.** Twice the encoding time for pages above 1 MiB.
- **Test.** `TestLargeBlameIsStreamedWithItsETag`.
