package repostate

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
)

// headChain moves the default branch along commits whose IDs hold ascending numbers.
type headChain struct {
	state *State
	// numbers holds the ancestors of the default branch, and then its value.
	numbers    []uint64
	lastNumber uint64
	version    byte
}

func newNumberedID(number uint64) object.ID {
	return object.NewID(binary.BigEndian.AppendUint64([]byte("numbered ID "), number))
}

func newHeadChain(version byte) *headChain {
	chain := &headChain{state: &State{}, version: version}
	chain.addCommits(1)
	return chain
}

func (c *headChain) applyOperation(operation Operation) {
	record := &SlotRecord{Slot: c.state.Slot + 1, Decisions: DecisionList{{Operation: &operation}}, EarlierVersion: c.version, hash: SlotHash{1}}
	c.state = c.state.Apply(record)
}

func (c *headChain) moveHead(ancestry Ancestry, keptHead object.ID) {
	update := RefUpdate{Name: DefaultHead, Old: c.state.GetHeadID(), New: newNumberedID(c.numbers[len(c.numbers)-1]), Ancestry: ancestry}
	c.applyOperation(Operation{Push: &Push{Updates: []RefUpdate{update}, KeptHead: keptHead}})
}

func (c *headChain) addCommits(count int) {
	for range count {
		c.lastNumber++
		c.numbers = append(c.numbers, c.lastNumber)
		c.moveHead(FastForward, object.ID{})
	}
}

// listAdvertisedIndexes returns the indexes in c.numbers of the state's values, which must all be there.
func (c *headChain) listAdvertisedIndexes(t *testing.T) (indexes []int) {
	history := &c.state.HeadHistory
	for id := range slices.Chunk(slices.Concat(history.OlderHeads.IDs, history.FormerIDs), object.SHA1.Size()) {
		index, isAncestor := slices.BinarySearch(c.numbers, binary.BigEndian.Uint64(id[12:]))
		require.True(t, isAncestor)
		indexes = append(indexes, index)
	}
	return indexes
}

func TestFullCloneOfAnyAgeSendsAtMostTwoPercentOfTheLaterUpdatesAgain(t *testing.T) {
	chain := newHeadChain(0)
	for _, test := range []struct{ updateCount, maxOlderCount int }{{1040, 2}, {10_000, 230}, {100_000, 450}} {
		chain.addCommits(test.updateCount + 1 - len(chain.numbers))
		indexes := chain.listAdvertisedIndexes(t)
		require.Zero(t, indexes[0])
		for next := 1; next < len(indexes); next++ {
			base := indexes[next] - 1
			require.LessOrEqual(t, 50*(base-indexes[next-1]), test.updateCount-base)
		}
		require.LessOrEqual(t, len(chain.state.HeadHistory.OlderHeads.Spans), test.maxOlderCount)
	}
	stored, err := DecodeFullCheckpoint(chain.state.NewCheckpoint(0).Encode())
	require.NoError(t, err)
	require.Equal(t, chain.state.HeadHistory, stored.Metadata.HeadHistory)

	chain.state.HeadHistory.OlderHeads.Spans = nil
	_, err = DecodeFullCheckpoint(chain.state.NewCheckpoint(0).Encode())
	require.Error(t, err)
}

func TestOlderHeadsAreAlwaysAncestorsOfTheDefaultBranch(t *testing.T) {
	for seed := range uint64(5) {
		random, chain := rand.New(rand.NewPCG(seed, 0)), newHeadChain(0)
		for range 12 {
			chain.addCommits(1 + random.IntN(1500))
			keepsOldest := slices.Contains(chain.listAdvertisedIndexes(t), 0)
			if random.IntN(3) == 0 {
				create := &Create{Refs: slices.Collect(chain.state.MustViewRefs().All()), OlderHeads: chain.state.SampleFormerHeads()}
				chain.state = &State{}
				chain.applyOperation(Operation{Create: create})
			} else {
				chain.numbers = chain.numbers[:max(1, len(chain.numbers)-1-random.IntN(1300))]
				keptHead := newNumberedID(chain.numbers[len(chain.numbers)-1])
				keepsOldest = keepsOldest && chain.state.WasHead(keptHead)
				chain.moveHead(Forced, keptHead)
			}
			require.Equal(t, keepsOldest, slices.Contains(chain.listAdvertisedIndexes(t), 0), "seed %d", seed)
		}
		chain.applyOperation(Operation{Delete: &Delete{}})
		require.Empty(t, chain.listAdvertisedIndexes(t))
	}
}

func TestSlotsOfVersion3RecordNoOlderHeads(t *testing.T) {
	chain := newHeadChain(3)
	chain.addCommits(MaxFormerHeadCount + 10)
	require.Len(t, chain.state.ListFormerHeads(), MaxFormerHeadCount)
	require.Zero(t, chain.state.HeadHistory.OlderHeads)
}

func TestReleaseBranchIsALikelyBaseAmongNewerAndSimplerBranches(t *testing.T) {
	state := applyOperation(&State{}, newPush(newUpdate("main", 0, 1), newUpdate("release/2026.10", 0, 2)))
	for index := range 2 * likelyBasesPerRanking {
		state = applyOperation(state, newPush(newUpdate("a/"+strconv.Itoa(index), 0, 3)))
	}
	release := Ref{Name: branchPrefix + "release/2026.10", ID: newID(2), Slot: 1}
	require.Contains(t, newLazyReader(t, state).state.ListLikelyBases(), release)

	version3 := state.NewCheckpoint(0)
	version3.DetachRefs()
	version3.Refs.Excerpt = encodeRefs(slices.DeleteFunc(slices.Clone(state.ListLikelyBases()), func(ref Ref) bool { return ref == release }))
	require.True(t, version3.MatchesState(state))
}
