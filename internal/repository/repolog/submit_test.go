package repolog

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commitpolicy"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/logguard"
	"github.com/veltrane/packlog/internal/repository/logwriter"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

var errInjected = errors.New("injected failure")

// interceptOnce passes the first request of kind through interceptor, and no other.
func interceptOnce(store objstore.Store, kind objstore.Kind, interceptor func(send func() error) error) objstore.Store {
	var hasIntercepted atomic.Bool
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind != kind || hasIntercepted.Swap(true) {
			return send(ctx)
		}
		return objstore.Response{}, interceptor(func() error {
			_, err := send(ctx)
			return err
		})
	})
}

func TestQuietPushTakesThreeRoundTripsWithItsAdvertisement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, recorder := openRecordedLog(t, objstore.NewMemory())
		createBranches(t, log, 1, 2)
		time.Sleep(6 * testLatency)
		recorder.Reset()
		syncLog(t, log)
		createBranches(t, log, 3, 3)
		stats := recorder.GetStats()
		assert.Equal(t, 3, stats.RoundTrips)
		assert.Equal(t, map[objstore.Kind]int{objstore.KindGet: 3 + logguard.MaxDetachedSlotCount, objstore.KindPut: 1, objstore.KindCreate: 1}, stats.Counts)
	})
}

func TestAmbiguousSlotWriteIsSettledByReadingTheLog(t *testing.T) {
	for name, interceptor := range map[string]func(send func() error) error{
		"applied but failed":     func(send func() error) error { return errors.Join(send(), errInjected) },
		"failed and not applied": func(func() error) error { return errInjected },
		"own retry finds it":     func(send func() error) error { return errors.Join(send(), send()) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, wonCount := objstore.NewMemory(), atomic.Int64{}
				createBranches(t, openLog(t, interceptOnce(memory, objstore.KindCreate, interceptor), Options{
					OnSlotWon: func(reponame.Name, *repostate.SlotRecord, *repostate.State) { wonCount.Add(1) },
				}), 1, 1)
				synctest.Wait()
				assert.Equal(t, map[string]int{"refs/heads/1": 1}, countDecisions(t, memory))
				assert.EqualValues(t, 1, wonCount.Load())
			})
		})
	}
}

func TestStoreFailureReportsAnUnknownOutcome(t *testing.T) {
	for _, failingKind := range []objstore.Kind{objstore.KindPut, objstore.KindCreate} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == failingKind {
					return objstore.Response{}, errInjected
				}
				return send(ctx)
			})
			_, err := submitPush(t.Context(), openLog(t, store, Options{}), newBranchUpdate(1, object.ID{}, newID(1)))
			require.ErrorIs(t, err, ErrOutcomeUnknown)
			require.ErrorIs(t, err, errInjected)
		})
	}
}

func TestExpiredUploadIsUploadedAgainWithoutItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		log := openLog(t, interceptOnce(memory, objstore.KindPut, func(send func() error) error {
			createBranches(t, openLog(t, memory, Options{}), 1, 100)
			return send()
		}), Options{})
		result, err := submitPush(t.Context(), log, newBranchUpdate("slow", object.ID{}, newID("slow")))
		require.NoError(t, err)
		assert.True(t, result.Verdict.IsAccepted())
		assert.True(t, strings.HasSuffix(result.UploadKey, ".manifest"), result.UploadKey)
		assert.Zero(t, result.Pack.Base)
		assert.Contains(t, listKeys(t, memory, keys.UploadsRoot), result.Pack.Key)
	})
}

func TestPausedPusherFindsItsVerdictBehindNewerCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		log := openLog(t, interceptOnce(memory, objstore.KindPut, func(send func() error) error {
			err := send()
			createBranches(t, openLog(t, memory, Options{}), 1, 1)
			createBranches(t, openLog(t, memory, Options{}), 2, 100) // It combines, as the newest slot is foreign.
			return err
		}), Options{})
		createBranches(t, log, 0, 0)
		assert.Equal(t, 1, countDecisions(t, memory)["refs/heads/0"])
	})
}

func TestFencedPackIsStoredAgainUnderANewKey(t *testing.T) {
	for name, submit := range map[string]func(*logwriter.Writer, context.Context, repostate.Operation, *io.SectionReader) (Result, error){
		keys.UploadsRoot: (*logwriter.Writer).Submit, keys.PacksRoot: (*logwriter.Writer).SubmitDurable,
	} {
		synctest.Test(t, func(t *testing.T) {
			memory := objstore.NewMemory()
			log := openLog(t, interceptOnce(memory, objstore.KindPut, func(send func() error) error {
				_, err := openLog(t, memory, Options{}).Submit(t.Context(), repostate.Operation{Fence: &repostate.Fence{Floor: 1}}, nil)
				return errors.Join(err, send())
			}), Options{})
			push := &repostate.Push{Updates: []repostate.RefUpdate{newBranchUpdate(1, object.ID{}, newID(1))}}
			result, err := submit(log.Writer, t.Context(), repostate.Operation{Push: push, Pack: &repostate.Pack{}}, objstore.NewBody(testPackBytes))
			require.NoError(t, err)
			assert.True(t, result.Verdict.IsAccepted())
			assert.GreaterOrEqual(t, result.Pack.Base, result.State.Floor)
			assert.Contains(t, listKeys(t, memory, name), result.Pack.Key)
		})
	}
}

func TestOnlyAnotherWritersSlotIsALostRace(t *testing.T) {
	for _, expectedCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			memory, lostCount := objstore.NewMemory(), 0
			racing := interceptOnce(memory, objstore.KindCreate, func(send func() error) error {
				if expectedCount == 0 {
					assert.NoError(t, send()) // A hedged write can meet its own copy.
				} else {
					createBranches(t, openLog(t, memory, Options{}), 2, 2)
				}
				return send()
			})
			createBranches(t, openLog(t, racing, Options{OnRaceLost: func() { lostCount++ }}), 1, 1)
			synctest.Wait()
			assert.Equal(t, expectedCount, lostCount)
		})
	}
}

func TestRacersForOneRefHaveOneWinner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, codes := objstore.NewMemory(), make([]repostate.VerdictCode, 50)
		var group sync.WaitGroup
		for index := range codes {
			log, _ := openRecordedLog(t, memory)
			group.Go(func() {
				result, err := submitPush(t.Context(), log, newBranchUpdate("main", object.ID{}, newID(index%2)))
				assert.NoError(t, err)
				codes[index] = result.Verdict.Code
			})
		}
		group.Wait()
		slices.Sort(codes)
		assert.Equal(t, append([]repostate.VerdictCode{repostate.Accepted}, slices.Repeat([]repostate.VerdictCode{repostate.Stale}, 49)...), codes)
	})
}

func TestAbandonedUploadIsNotCommittedMuchLater(t *testing.T) {
	for name, pushLater := range map[string]func(t *testing.T, memory objstore.Store){
		"contending instances": func(t *testing.T, memory objstore.Store) {
			var group sync.WaitGroup
			for branch := range 5 {
				log, _ := openRecordedLog(t, memory)
				group.Go(func() { createBranches(t, log, branch, branch) })
			}
			group.Wait()
		},
		"one instance that wins its slots": func(t *testing.T, memory objstore.Store) {
			log, _ := openRecordedLog(t, memory)
			createBranches(t, log, 0, 4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := objstore.NewMemory()
				for index := range 10 * commitpolicy.NewDefaultTuning().RankedCount { // A short listing then holds only these.
					crashing := interceptOnce(memory, objstore.KindPut, func(send func() error) error { return errors.Join(send(), errInjected) })
					_, err := submitPush(t.Context(), openLog(t, crashing, Options{}), newBranchUpdate("crashed", object.ID{}, newID(index)))
					require.ErrorIs(t, err, ErrOutcomeUnknown)
				}
				time.Sleep(10 * time.Minute) // An upload is abandoned after 5 minutes.
				pushLater(t, memory)
				assert.NotContains(t, countDecisions(t, memory), "refs/heads/crashed")
			})
		})
	}
}

func TestCombinerReadsAManifestLargerThanItsFirstRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log := openLog(t, objstore.NewMemory(), Options{})
		updates := make([]repostate.RefUpdate, 5000)
		for index := range updates {
			updates[index] = newBranchUpdate(index, object.ID{}, newID(index))
		}
		result, err := submitPush(t.Context(), log, updates...)
		require.NoError(t, err)
		proposals, err := log.Writer.ReadProposals(t.Context(), result.Previous, result.Slot)
		require.NoError(t, err)
		require.Len(t, proposals, 1)
		proposal := proposals[0]
		assert.Equal(t, updates, proposal.Operation.Push.Updates)
		assert.Equal(t, result.Pack, proposal.Operation.Pack)
	})
}
