# A push reserved no memory for the objects that it refers to

- **Found by** the stress tester (a model).
- **Symptom.** 152 objects that name 15,000,000 absent blobs took an instance with a limit of 1 GiB to 1.8 GiB.
- **Cause.** The reservation depended only on the pack's size and object count.
- **Fix.** The object graph charges each reference, tree and subtree change as it grows. Past its reservation, the push reserves four times as much for the graph and is
  indexed again, until it fits or is refused with both sizes. It holds nothing while it waits.
- **Test.** `TestPushReservesMemoryForItsReferences` and `TestPushWithManyStoredReferencesIsAccepted`.
- **Cost.** A push that refers to over about 8,000 stored objects is partly indexed more than once.
