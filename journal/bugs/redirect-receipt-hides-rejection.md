# The receipt of a redirect hid the rejection of a keyed push

**Found by** a tester of changes (a model).

**Symptom.** A keyed push was rejected, and the repository renamed twice. A copy was sent to the middle name and then to the last one, which applied it.

**Cause.** The search through former names ended at the first receipt of the request, which was the redirect of the middle name.

**Fix.** The search skips redirects.

**Test.** `TestRedirectOfAMiddleNameDoesNotHideARejection`.

**Cost.** One read of a slot for each receipt of the request.
