package repolog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	branchOwnerCount = 24
	stepsPerOwner    = 12
)

// withRandomDelays delays each request before and after its effect, 1% of them by up to a minute.
// The delays depend on seed, the request and the time, and not on the order of goroutines.
func withRandomDelays(store objstore.Store, seed int) objstore.Store {
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		random := rand.New(rand.NewPCG(xxhash.Sum64String(fmt.Sprint(seed, request.Kind, request.Key)), uint64(time.Now().UnixNano())))
		drawDelay := func() time.Duration {
			if random.IntN(100) == 0 {
				return time.Duration(random.Int64N(int64(time.Minute)))
			}
			return time.Duration(random.Int64N(int64(testLatency)))
		}
		ctxtime.Sleep(ctx, drawDelay())
		defer ctxtime.Sleep(ctx, drawDelay())
		return send(ctx)
	})
}

// branchOwner is the only writer of one branch, so it knows the value that every fresh state must have.
type branchOwner struct {
	t         *testing.T
	random    *rand.Rand
	chooseLog func() *Log
	name      string
	id        object.ID
}

func (o *branchOwner) readFreshState(log *Log) *repostate.State {
	log.Activity.ExpectPush()
	state := syncLog(o.t, log)
	var ref, head repostate.Ref
	var headID object.ID
	require.NoError(o.t, log.ReadRefs(o.t.Context(), state, func(refs repostate.RefView) {
		ref, _ = refs.Get(o.name)
		head, _ = refs.Get(refs.Head)
		headID = refs.GetHeadID()
	}))
	require.Equal(o.t, o.id, ref.ID, o.name)
	require.Equal(o.t, head.ID, headID)
	if state.Head == o.name {
		require.Equal(o.t, o.id, state.GetHeadID())
	}
	return state
}

func (o *branchOwner) submitOperation(operation repostate.Operation) repostate.VerdictCode {
	operation.ValidatedAt = o.readFreshState(o.chooseLog()).Slot
	result, err := o.chooseLog().Submit(o.t.Context(), operation, nil)
	require.NoError(o.t, err)
	return result.Verdict.Code
}

func (o *branchOwner) submitUpdate(oldID, newID object.ID) repostate.VerdictCode {
	return o.submitOperation(repostate.Operation{Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: o.name, Old: oldID, New: newID}}}})
}

func (o *branchOwner) runStep(step int) {
	nextID := newID(fmt.Sprint(o.name, step))
	switch o.random.IntN(10) {
	case 0:
		require.NoError(o.t, o.chooseLog().Settle(o.t.Context()))
	case 1:
		o.submitOperation(repostate.Operation{Configure: &repostate.Configure{Head: o.name}})
	case 2:
		if !o.id.IsZero() {
			require.Equal(o.t, repostate.Stale, o.submitUpdate(object.ID{}, nextID))
		}
	case 3, 4:
		if code := o.submitUpdate(o.id, object.ID{}); code != repostate.Protected {
			require.Zero(o.t, code)
			o.id = object.ID{}
		}
	default:
		require.Zero(o.t, o.submitUpdate(o.id, nextID))
		o.id = nextID
	}
}

// The simulation's tables have one block, and its store's ETags are digests.
func TestConcurrentLogsAgreeWhileTablesAreReplaced(t *testing.T) {
	t.Parallel()
	runCount := 2
	if os.Getenv("TEST_LONG") != "" {
		runCount = 40
	}
	for run := range runCount {
		runWithDetachedRefs(t, func(t *testing.T, memory objstore.Store, writer *Log) {
			t.Logf("seed %d", run)
			store := withRandomDelays(memory, run)
			if run%2 == 1 {
				store = withoutETags(store)
			}
			openColdLog := func() *Log { return openLog(t, store, Options{MaxInlineRefCount: 100}) }
			logs := []*Log{openColdLog(), openColdLog(), openColdLog(), openColdLog()}
			chooseLog := func(random *rand.Rand) *Log {
				if index := random.IntN(len(logs) + 2); index < len(logs) {
					return logs[index]
				}
				return openColdLog()
			}
			var owners sync.WaitGroup
			for index := range branchOwnerCount {
				branch := index * detachedBranchCount / branchOwnerCount
				random := rand.New(rand.NewPCG(uint64(run), uint64(index)))
				owner := &branchOwner{t: t, random: random, chooseLog: func() *Log { return chooseLog(random) }, name: fmt.Sprint("refs/heads/", branch), id: newID(branch)}
				owners.Go(func() {
					for step := range stepsPerOwner {
						owner.runStep(step)
					}
				})
			}
			owners.Wait()

			replayed := &repostate.State{}
			for record, err := range writer.History.ReadRecords(t.Context(), 1, syncLog(t, writer).Slot) {
				require.NoError(t, err)
				replayed = replayed.Apply(record)
			}
			for _, log := range append(logs, openColdLog()) {
				refs, err := log.Refs.LoadAllRefs(t.Context(), syncLog(t, log))
				require.NoError(t, err)
				require.True(t, refs.NewCheckpoint(0).MatchesState(replayed))
			}
		})
	}
}
