# An instance acknowledged its own upload after the store's crash had damaged it

**Found by** the sixteenth tester of changes (a model). The store restarted between an upload and its slot write, with the upload empty or zeroed. The push got `ok`, and every clone failed.

**Cause.** After a failed store request, the author read 1 byte of its pack, and checked only for absence.

**Fix.** It reads the whole object, compares the hash, and stores a different one again before it answers. It keeps its copy across a second announcement, and for the output of maintenance too.

**What remains.** A crash that fails no request of the author goes unnoticed (`TestUploadThatASilentRestartDamagedIsNotAcknowledged` is expected to fail). No check can exclude that: the crash may follow the last request.

**Test.** `TestPackThatARestartDamagedIsStoredAgainBeforeTheVerdict`.

**Alternative.** A second PUT after every failed request needs no read, but would overwrite intact packs on a store that may crash again.

**Cost.** A push during which any request of its instance failed downloads its pack, in sequential GETs of 4 MiB.
