package repoadmin

import (
	"context"

	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// stateLoadMemory is reserved to load a past state, whose ref count only that load reveals.
const stateLoadMemory = 32 << 20

// loadRestoredStates returns the state at the deletion of pin, and that after slot, which is
// the same if slot is 0. It leaves memory with a reservation for an operation with their refs.
func loadRestoredStates(ctx context.Context, repo *repository.Repository, pin repostate.Pin, slot uint64, memory *admission.Reservation) (deleted, past *repostate.State, err error) {
	for reservedBytes := int64(stateLoadMemory); ; {
		if err := memory.Reserve(admission.Demote(ctx), reservedBytes, admission.None); err != nil {
			return nil, nil, err
		}
		deleted, err = repo.LoadDeletedState(ctx, pin)
		if past = deleted; err == nil && slot != 0 {
			past, err = repo.Log.History.LoadStateAt(ctx, slot)
		}
		if err != nil {
			return nil, nil, err
		}
		requiredBytes := max(repository.EstimateRefListMemory(ctx, deleted), repository.EstimateRefListMemory(ctx, past))
		if requiredBytes <= reservedBytes {
			memory.Shrink(requiredBytes)
			return deleted, past, nil
		}
		reservedBytes = requiredBytes // The states are loaded again, so that a waiting request holds none.
	}
}
