# A lost Git LFS object could not be uploaded again

- **Found by:** the operator tester (a model).
- **Symptom:** After the bucket lost an object, `git lfs push --all` exited with 0 and a `PUT` got 200, but neither stored it.
- **Cause:** Both trusted the log's registration.
- **Fix:** A `PUT` always stores its verified content under the registered key. An upload batch and `verify` read one byte of each
  registered object. A merge from a fork also checks the SHA-256 of what it copies.
- **Test:** `TestUploadRestoresALostOrDamagedObject`, `TestDamagedLargeObjectIsNotCopied`.
- **Cost:** One GET for each `verify`, and for each object of an upload batch that is already registered.
