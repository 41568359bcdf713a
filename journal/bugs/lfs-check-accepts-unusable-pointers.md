# The check of Git LFS pointers accepted two kinds that no checkout resolves

- **Found by:** an independent model test of cases from public bug reports, as leads.
- **Symptom:** A push was accepted with a pointer that had the ID of a stored object and another size, and with any pointer if `.lfsconfig` had an empty `url =`.
- **Cause:** The check compared only the ID, although the batch API refuses another size. It took any assignment for a URL.
- **Fix:** It compares the size, and requires a value.
- **Cost:** None.
- **Test:** `TestPointerWithAnotherSizeThanItsObjectIsRejected`, `TestEmptyServerURLDoesNotAdmitMissingObjects`.
