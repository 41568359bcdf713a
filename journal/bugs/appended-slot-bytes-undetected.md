# A push missed bytes that were appended to one of the last two slots

**Found by** a tester of the fixes (a model). The push got `ok`, and cold instances answered 500.

**Cause.** For those slots, the [comparison](push-follows-undetected-slot-damage.md) read only the length of the cached frame.

**Fix.** It reads one more byte.

**Test.** `TestPushCoversASlotWithAppendedBytes`.

**Cost.** None.
