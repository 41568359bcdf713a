# A connection reset in an upload counted as a server error

- **Found by:** an independent model review of the design.
- **Symptom:** A client that reset its connection during a Git LFS upload was logged with status 500 at level `error`, which feeds the critical alert.
- **Cause:** Each handler had to recognize the errors of its body, and the upload knew only truncation.
- **Fix:** The HTTP server marks every such error with `httperror.ErrRequestBody`, which has status 400 in every handler.
- **Cost:** None.
- **Test:** `TestResetDuringARequestBodyIsNoServerError`.
