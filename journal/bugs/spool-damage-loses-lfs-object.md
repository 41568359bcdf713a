# A damaged spool file was stored as a Git LFS object

- **Found by:** the second core tester (a model).
- **Symptom:** After the disk silently lost a write, the upload got 200 for damaged bytes, and a second upload stored nothing.
- **Cause:** The request body was hashed, and not the spool.
- **Fix:** [The spool checks what it reads](spool-damage-destroys-repository.md), and [every upload is
  stored](lost-lfs-object-cannot-be-uploaded.md).
- **Test:** Those of the two entries.
