# A lost write on the spool disk destroyed a repository

- **Found by** the core tester (a model).
- **Symptom.** `gc` exited with 0, its damaged output replaced the only intact pack, and every clone failed.
- **Cause.** The output was verified once, in its temporary file. The trailer and the upload then read that file again, and computed their checksums from whatever they got.
- **Fix.** A `Spool` keeps a CRC-32 of each 4 KiB of its file in memory, and verifies every read. That covers pushes, repacks, Git LFS uploads and responses to slow clients alike.
- **Test.** `TestSpoolDetectsDamageOfItsFile`.
- **Cost.** 1 MiB of memory for each GiB of temporary files, and a checksum and a copy for each read.
