# `serve` accepted a store that does not sync its writes

**Found by** an independent model review of the known issues.

**Symptom.** With the defaults of MinIO, pushes got `ok` and were lost in a power cut. Neither `serve` nor `doctor` mentioned it.

**Cause.** No request can detect the setting, so only the manual described it.

**Fix.** Both commands refuse a store whose profile is MinIO's or versitygw's, unless the operator passes `--store-is-durable`. The message names the setting.

**Test.** `TestStoreThatDoesNotSyncByDefaultNeedsAStatement`.

**What remains.** A wrong statement, and a store whose proxy hides its headers.

**Cost.** One upgrade step on those stores.
