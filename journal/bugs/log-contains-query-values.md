# The log held values of the query

**Found by** the fleet tester (a model).

**Symptom.** The `error` field of a refused API request quoted values such as `path`, although query strings are never logged.

**Cause.** The log repeated the message for the client.

**Fix.** For an API request with a query and status 400 or 404, the field holds only the status text. Other statuses keep their cause, which the operator needs.

**Test.** `TestLoggedErrorOmitsQueryValues`.
