# An erasure deleted the packs of another tenant's repository

**Found by** an independent model test of the operator's commands on recovered copies.

**Symptom.** `recover` had replaced the pin of a rename with a link. `namespace erase-logs` of the old namespace then exited with 0, and the renamed repository could not be cloned.

**Cause.** The erasure tested only the pins in the state, and deletes every upload of the name.

**Fix.** A link counts as a pin while its holder has the name as a source, or protects one of its keys. So does a repair's unfinished search for forks. That also applies to the log of a former name.

**Test.** `TestErasureKeepsTheLogAndPacksOfALinkedRepository`.

**Cost.** One listing for each erased name.
