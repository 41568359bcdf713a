package repository

import (
	"context"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// One instance merges the packs below SmallPackSize as soon as MergeFanIn of them are live. A
// fetch that wants many of them waits for that, and reads one pack. See journal/batch-publication.md.
const (
	MergeFanIn    = 8
	SmallPackSize = 128 << 10
	// maxAwaitedPushSize ends the next size class. One request reads no more than two larger pushes, also after their merge.
	maxAwaitedPushSize = MergeFanIn * SmallPackSize
	// MinAwaitedPackCount is the number of reads that cost as many requests as a wait.
	MinAwaitedPackCount = 2 * MergeFanIn
	// A wait ends after minMergeTimeout and mergeTimeoutPerPack for each of up to maxCountedPacks wanted packs.
	minMergeTimeout     = 2 * time.Second
	mergeTimeoutPerPack = 10 * time.Millisecond
	maxCountedPacks     = 1300
)

// PackMergeWaiter delays the fetches of a repository that an imminent pack merge would make cheaper, and its pushes while merges are behind.
type PackMergeWaiter struct {
	log *repolog.Log
	// expectsMerges is Options.ExpectsMerges.
	expectsMerges func() bool
	// overdueSlot is the last slot for whose packs no merge is awaited any longer.
	overdueSlot atomic.Uint64
	pushes      pushQueue
}

// ShouldAwaitMerges reports whether a fetch of wants may read fewer packs on a later state. It does no I/O.
func (w *PackMergeWaiter) ShouldAwaitMerges(state *repostate.State, wants []object.ID) bool {
	return len(wants) >= MinAwaitedPackCount && len(state.Packs) >= MinAwaitedPackCount && w.expectsMerges() &&
		w.countWantedPacks(state, sortKeys(wants), MinAwaitedPackCount) >= MinAwaitedPackCount
}

// AwaitMerges follows the log from state until fewer than MinAwaitedPackCount small packs hold members of wants, or
// until their merge is overdue, as after its owner's crash.
func (w *PackMergeWaiter) AwaitMerges(ctx context.Context, state *repostate.State, wants []object.ID) (err error) {
	wantedKeys, startedAt := sortKeys(wants), time.Now()
	wantedCount, firstSlot := w.countWantedPacks(state, wantedKeys, maxCountedPacks), state.Slot
	timeout := minMergeTimeout + time.Duration(wantedCount)*mergeTimeoutPerPack
	for ; wantedCount >= MinAwaitedPackCount; wantedCount = w.countWantedPacks(state, wantedKeys, MinAwaitedPackCount) {
		if state, err = w.log.Reader.PollState(ctx); err != nil {
			return err
		}
		if max(time.Since(startedAt), w.log.Activity.GetQuietTime()) > timeout {
			w.overdueSlot.Store(firstSlot)
			break
		}
	}
	return nil
}

// sortKeys returns the filter keys of ids in ascending order.
func sortKeys(ids []object.ID) []uint32 {
	idKeys := make([]uint32, len(ids))
	for index := range ids {
		idKeys[index] = storedpack.GetKey(&ids[index])
	}
	slices.Sort(idKeys)
	return idKeys
}

// countWantedPacks counts, up to limit, the small packs that a merge should replace, and whose filter has one of wantedKeys.
func (w *PackMergeWaiter) countWantedPacks(state *repostate.State, wantedKeys []uint32, limit int) (count int) {
	overdueSlot := w.overdueSlot.Load()
	for _, pack := range state.Packs {
		if count == limit {
			break
		}
		isMergeOutput := pack.Contents != repostate.SequenceRange{}
		if size := attachment.GetContentSize(pack); size >= maxAwaitedPushSize || size >= SmallPackSize && isMergeOutput || pack.Slot <= overdueSlot || pack.Condemned || state.IsInherited(pack) {
			continue
		}
		filter, _ := storedpack.GetFilter(pack.Summary, pack.ObjectCount)
		for key := range slices.Chunk(filter, storedpack.KeySize) {
			if _, isWanted := slices.BinarySearch(wantedKeys, binary.BigEndian.Uint32(key)); isWanted {
				count++
				break
			}
		}
	}
	return count
}
