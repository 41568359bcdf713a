package uploadpack_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/logreader"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestOnlyFetchOfRecentPushesReservesLessThanTheRepositoryEstimate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		large := b.pushBranch("large", b.generated.GetHeadVersion(), 1, 8<<20)
		versions := b.pushBranch("agent", b.generated.GetHeadVersion(), 3, 20<<10)
		stacked := b.pushBranch("stacked", versions[3], 1, 0)
		measureReservation := func(arguments string) (initialBytes, peakBytes int64) {
			ctx, memory := admissiontest.NewContext(t, admission.Memory, 1<<30)
			var output bytes.Buffer
			done := make(chan error)
			go func() {
				done <- b.follower.UploadPack.ServeStateless(ctx, b.follower.repo, requestV2, strings.NewReader(encodeFetch(object.SHA1, arguments+"done\n")), &output)
			}()
			for {
				select {
				case err := <-done:
					require.NoError(t, err)
					assert.NotEmpty(t, decodeResponse(t, output.Bytes()).pack)
					assert.Zero(t, memory.GetUsage().Held)
					return initialBytes, peakBytes
				case <-time.After(packReadLatency / 3):
					initialBytes, peakBytes = cmp.Or(initialBytes, memory.GetUsage().Held), max(peakBytes, memory.GetUsage().Held)
				}
			}
		}
		const rangeBytes, minRepositoryBytes = 4 << 20, int64(16 << 20)

		initialBytes, peakBytes := measureReservation(fmt.Sprintf("thin-pack\nwant %s\nhave %s\n", stacked[1].ID, versions[0].ID))
		assert.InDelta(t, rangeBytes, initialBytes, 1<<20)
		assert.Greater(t, peakBytes, minRepositoryBytes, "the range lacks the pushes of the base branch")

		next := b.pushBranch("next", versions[0], 2, 20<<10)
		_, peakBytes = measureReservation(fmt.Sprintf("thin-pack\nwant %s\nhave %s\n", next[2].ID, next[1].ID))
		assert.InDelta(t, rangeBytes, peakBytes, 1<<20)

		initialBytes, _ = measureReservation(fmt.Sprintf("want %s\n", large[1].ID))
		assert.Greater(t, initialBytes, minRepositoryBytes)
	})
}

func TestFetchSyncsBeforeItReservesContendedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 1 << 30
		history := storeLinearHistory(t, 5)
		store := storetest.NewRecorder(history.store, storeLatency)
		repo := repotest.OpenRepository(t, store)
		_, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		time.Sleep(time.Second)
		ctx, memory := admissiontest.NewContext(t, admission.Memory, capacity)
		_, err = memory.Acquire(t.Context(), capacity/2)
		require.NoError(t, err)
		heldDuringSync := make(chan int64, 1)
		time.AfterFunc(storeLatency/2, func() { heldDuringSync <- memory.GetUsage().Held })

		_, err = sendFetch(ctx, t, repo, history.encodeFetch("want <5>|deepen 1|include-tag"))

		require.NoError(t, err)
		assert.EqualValues(t, capacity/2, <-heldDuringSync)
	})
}

func TestFetchNoticesDeletionDuringItsWaitForMemory(t *testing.T) {
	for name, test := range map[string]struct {
		waitTime        time.Duration
		isLocalDeletion bool
	}{"other instance": {logreader.MaxBoundedAge + 2*time.Second, false}, "same instance": {2 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				history := storeLinearHistory(t, 5)
				deleter := history.repo
				if !test.isLocalDeletion {
					deleter = repotest.OpenRepository(t, history.store)
				}
				time.AfterFunc(time.Second, func() {
					_, err := deleter.Log.Submit(t.Context(), repostate.Operation{ValidatedAt: history.repo.Log.NewCursor().State.Slot, Delete: &repostate.Delete{}}, nil)
					assert.NoError(t, err)
				})
				ctx, _ := admissiontest.NewBusyContext(t, admission.Memory, test.waitTime)

				_, err := sendFetch(ctx, t, history.repo, history.encodeFetch("want <5>|include-tag"))

				assert.ErrorIs(t, err, repository.ErrNotFound)
			})
		})
	}
}

func sendFetch(ctx context.Context, t *testing.T, repo *repository.Repository, body string) (response, error) {
	var output bytes.Buffer
	err := newService(uploadpack.Options{}).ServeStateless(ctx, repo, requestV2, strings.NewReader(body), &output)
	return decodeResponse(t, output.Bytes()), err
}
