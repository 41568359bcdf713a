# `repair` made a copy of a damaged pack live, and failed for a lost one

**Found by** an independent model test of upgrades and repairs.

**Symptom.** With the newest slot and an earlier pack truncated, `repair` stored the damaged bytes under their own hash, and made that key live. Copying the original key back had no effect,
and collection deleted it again. If the pack was absent instead, every `repair` exited with 1 and "was collected".

**Cause.** `repair` copies the live packs when a lost slot may have removed them. It did not compare the hash with the source's key, and it took every absent pack for one that a collector had just deleted.

**Fix.** A pack that is absent before the repair, unreadable, or differs from the hash in its key keeps that key.

**Test.** `TestRepairKeepsTheKeyOfALostOrDamagedPack`. `TestPackThatARepairHasRekeyedIsHealedByItsOriginal` covers the remedy for a bucket that 0.4.0 has repaired.

**Cost.** None.
