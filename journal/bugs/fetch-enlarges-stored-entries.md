# A fetch sent rewritten files uncompressed

- **Found by:** an API tester (a model).
- **Symptom:** A commit rewrites 300 small files of hexadecimal text. Its fetch has 1.57 times git's bytes; now 0.96 times.
- **Cause:** An object with a candidate base was compressed again even if no delta resulted. `pack.Deflate` stores less than 128 bytes as they are, and its library does so with a block without repetitions.
- **Fix:** A whole stored entry of up to 64 KiB replaces a longer new encoding. `pack.Deflate` uses Huffman coding alone where the default level saved nothing, which also serves repacks and API commits.
- **Wrong guess:** That text above 64 KiB always has repetitions. 133 KB of Base64 stayed uncompressed.
- **Test:** `TestFetchOfRewrittenFilesStaysWithinTheSizeLimit`, `TestDeflateCompressesTextWithoutRepetitions`.
- **Cost:** A second pass over incompressible objects, for a histogram and a copy. Not benchmarked.
