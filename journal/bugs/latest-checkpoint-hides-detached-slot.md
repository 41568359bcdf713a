# The latest checkpoint hid a detached slot

**Found by** the ninth tester of changes (a model). A slot was lost during the write of a repack's slot. A later push reused its number, and every instance then served the lost history.

**Cause.** Only numbered checkpoints confirmed the slots before them.

**Fix.** Every checkpoint waits until its slot is known not to be [detached](lost-slots-under-busy-instance.md).

**Test.** `TestDetachedSlotGetsNoLatestCheckpoint`.

**Cost.** The latest checkpoint is stored a round trip later.
