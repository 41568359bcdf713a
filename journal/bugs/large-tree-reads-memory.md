# Reads inflated large trees and tags without a reservation

- **Found by** an independent model test of hangs and memory.
- **Symptom.** 24 reads of one entry of a tree of 60 MB, stored in 85 KB, took 1 GiB under a limit of 640 MiB. A large annotated tag did the same.
- **Cause.** The reservation of a read follows the compressed size of the packs.
- **Fix.** A read of trees or tags has a limit on the size of an object, with its delta bases, that is checked before inflation. Above 512 KiB it reserves about four times that size, and repeats.
  The sources of a merge had no reservation at all, for tags or for the walk of `~N`, and now have one each.
  Pages also reserve their paths, and a directory listing applies the limit of 4,096 bytes to a name, since one name is encoded in one piece.
- **Rejected.** Looking up each size first, which costs round trips on every read and misses delta bases.
- **Cost.** A walk that meets a directory of over about 13,000 entries starts again.
- **Test.** `TestReadReservesTheInflatedSizeOfTreesAndTags`, `TestMergeReservesTheInflatedSizeOfASourceTag`.
