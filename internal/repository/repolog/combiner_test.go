package repolog

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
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
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func TestCombinerWithStalledListingsDoesNotStarveFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		var isStalled atomic.Bool
		stalling := objstore.Intercept(memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isStalled.Load() && request.Kind == objstore.KindList && strings.HasPrefix(request.Key, keys.UploadsRoot) {
				ctxtime.Sleep(ctx, time.Minute)
			}
			return send(ctx)
		})
		combining := openLog(t, storetest.NewRecorder(stalling, testLatency), Options{})
		follower, _ := openRecordedLog(t, memory)
		storeUndecidedUpload(t, memory)
		syncLog(t, combining)
		createBranches(t, combining, 1, 1)
		time.Sleep(4 * testLatency)
		require.True(t, combining.getState().Combining)
		isStalled.Store(true)

		maxDelay := 25 * testLatency
		var group sync.WaitGroup
		for branch := range 30 { // Its own pushes keep the combiner from becoming idle.
			group.Go(func() {
				time.Sleep(time.Duration(branch) * maxDelay / 10)
				createBranches(t, combining, 100+branch, 100+branch)
			})
		}
		start := time.Now()
		createBranches(t, follower, 2, 2)
		assert.Less(t, time.Since(start), maxDelay)
		group.Wait()
	})
}

// encodeVersion1Slot returns a slot without decisions, as a combiner of format version 1 stores it.
func encodeVersion1Slot(slot uint64) []byte {
	frame := (&repostate.Record{Slot: slot, Stamp: repostate.Stamp{Time: repostate.NewTimestamp(time.Now()), Combining: true}}).Encode()
	frame = frame[:len(frame)-crc32.Size]
	frame[len("PLSL")] = 1
	return binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli)))
}

func TestCombinerOfVersion1DoesNotStarveAPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := objstore.NewMemory()
		var combiner sync.WaitGroup
		defer combiner.Wait()
		combiner.Go(func() {
			for slot := uint64(1); slot <= 1000; slot++ {
				if err := memory.Create(t.Context(), keys.GetSlotKey(testRepository, slot), encodeVersion1Slot(slot)); err != nil {
					return
				}
				time.Sleep(testLatency * 11 / 10)
			}
		})
		time.Sleep(time.Second)
		log, _ := openRecordedLog(t, memory)
		start := time.Now()
		createBranches(t, log, 1, 1)
		assert.Less(t, time.Since(start), 50*testLatency)
	})
}

// storeUndecidedUpload leaves the upload of a push whose instance crashed.
func storeUndecidedUpload(t *testing.T, store objstore.Store) {
	t.Helper()
	crashing := interceptOnce(store, objstore.KindPut, func(send func() error) error { return errors.Join(send(), errInjected) })
	_, err := submitPush(t.Context(), openLog(t, crashing, Options{}), newBranchUpdate("crashed", object.ID{}, newID("crashed")))
	require.ErrorIs(t, err, ErrOutcomeUnknown)
}
