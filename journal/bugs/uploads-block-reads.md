# Eight large uploads blocked every pack read

- **Found by** the stress tester (a model).
- **Symptom.** Beside eight Git LFS uploads, a cold clone of one small file in another namespace had no result after 45 s.
- **Cause.** A multipart upload held an eighth of the low-priority store capacity from its first part to its last.
- **Fix.** Reads and writes have separate pools. An upload above 16 MiB takes one of 64 connections for each part, so a ninth upload waits for a part and not for an upload.
  It no longer keeps its turn in a throttling window either. Charging parts by size to the one pool was rejected: on a link of 4 MiB/s a read would have waited 32 s for a part.
- **Test.** `TestLargeUploadsBlockNoOtherRequest`.
- **Cost.** Low priority may use 576 connections instead of 256.
