# A body of many small elements exceeded the memory limit

- **Found by:** the stress tester (a model).
- **Symptom:** 36 MiB of `{},` took 1.4 GiB.
- **Cause:** The reservation counted only bytes, and three bytes decode to a struct of 72.
- **Fix:** Array elements are counted while the body is received, and each adds 192 bytes to the reservation. A body that needs more than
  one request may have gets 413 before it is decoded.
- **Test:** `TestElementsOfABodyCountTowardsItsMemory`.
