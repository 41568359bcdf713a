package repository

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// inheritedHeadsTimeout bounds the delay of a push by data that only makes its pack smaller.
const inheritedHeadsTimeout = 2 * time.Second

// inheritedHeadsCache holds the repostate.Create.InheritedHeads of one repository, which the state does not have.
type inheritedHeadsCache struct {
	loads  singleflight.Group
	loaded atomic.Pointer[inheritedHeads]
}

type inheritedHeads struct {
	createdSlot uint64
	ids         []byte
}

// ReadInheritedHeads returns the repostate.Create.InheritedHeads of the repository of state, which the caller must not modify. It returns nothing
// if that slot cannot be read, or while the instance lacks the memory for its refs.
func (r *Repository) ReadInheritedHeads(ctx context.Context, state *repostate.State) []byte {
	if !state.MayHaveInheritedHeads() {
		return nil
	}
	cache := &r.inheritedHeads
	if loaded := cache.loaded.Load(); loaded != nil && loaded.createdSlot == state.CreatedSlot {
		return loaded.ids
	}
	ids, _, _ := cache.loads.Do(fmt.Sprint(state.CreatedSlot), func() (any, error) {
		memory := admission.NewRequestMeter(ctx)
		defer memory.Close()
		if !memory.TrySetOptionalSize(EstimateRefListMemory(ctx, state)) {
			return []byte(nil), nil
		}
		ctx, cancel := context.WithTimeout(ctx, inheritedHeadsTimeout)
		defer cancel()
		loaded := &inheritedHeads{createdSlot: state.CreatedSlot}
		record, err := r.Log.History.ReadRecord(ctx, state.CreatedSlot)
		for index := 0; err == nil && index < len(record.Decisions); index++ {
			if decision := &record.Decisions[index]; decision.Operation.Create != nil && decision.Verdict.IsAccepted() {
				loaded.ids = decision.Operation.Create.InheritedHeads
			}
		}
		if err == nil || ctx.Err() == nil && !errors.Is(err, objstore.ErrUnavailable) { // A lost slot is not read again.
			cache.loaded.Store(loaded)
		}
		return loaded.ids, nil
	})
	return ids.([]byte) //nolint:forcetypeassert // The function above returns no other type.
}
