# A download that failed early got no response

- **Found by:** the api tester (a model).
- **Symptom:** `diff` and `archive` closed the connection where other endpoints answer 413 or 503. A Git LFS download sent status 200 before
  its first read.
- **Cause:** Every error of a download aborted the connection, whether or not a byte had been sent.
- **Fix:** The first 16 KiB are buffered, and an error within them is an ordinary error response. Git LFS sends its status with the first
  byte.
- **Test:** `TestDownloadThatFailsEarlyGetsAnErrorResponse`, `TestUploadRestoresALostOrDamagedObject`.
