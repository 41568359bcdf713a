# Responses had delta chains that go-git refuses

- **Found by** the fetch tester (a model). The clients tester (a model) found the same in a depth-1 clone of 6,000 branches.
- **Symptom.** go-git failed with `delta chain depth exceeds 4095`.
- **Cause.** The planner bounded no chain: neither those of a pushed pack, nor those across thin pushes, nor those of new or forward deltas.
- **Fix.** It records the depth of each planned object, and uses no base at depth 1,000.
- **Test.** `TestResponseHasNoLongerDeltaChainThanGitWrites`, for stored chains in one pack and across packs, and for new deltas.
- **Cost.** The planner decodes each row of a pack that was not merged or repacked yet.
