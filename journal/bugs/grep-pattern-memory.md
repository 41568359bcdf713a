# A refused search pattern took 180 MiB

- **Found by** an independent model test of hangs and memory.
- **Symptom.** 24 concurrent searches for `(?:()()...){1000}` took 700 MiB before they got 400.
- **Cause.** The size of the program was checked after it was compiled.
- **Fix.** The size is estimated from the parsed pattern. Only a pattern within eight times the limit is compiled for the exact check.
- **Test.** `TestLargeProgramIsRefusedBeforeItIsCompiled`.
- **Cost.** One more walk of the parsed pattern. A pattern whose estimate is over eight times the limit is refused even if its program would fit.
