# Leads on pins after a restore

A tester (a model) saw both on real processes. Neither is minimized, has a test, or had a fix attempt.

**A pack that the pin of a blocked rename covers is deleted**, in 2 of 57 random scenarios:

1. Create D, push, and fork D to C. The backup copies the log of D.
2. Fork D to B, delete C, push to B, delete D, restore C, and rename B to D. The backup copies the other logs and keys.
3. Restore. `gc` exits with 1 and prints the remedy for the blocked rename, which is not applied.
4. Delete B and C, sweep after 2 hours, purge C, rename D to B, fork B to D, and sweep for 10 hours.

`verify B` then reports a missing pack, and later purges exit with 1. The live B and D still clone.

**`verify` reports `has no pin`** right after `repo restore` of a deleted fork whose pin a backup lacked. The fork clones, and in the cases that were followed, sweeps cleared the report.

Both concern repairs by the collector, which [an offline command](../recovery.md) has replaced. Collection now deletes nothing under the old name of a blocked rename.
