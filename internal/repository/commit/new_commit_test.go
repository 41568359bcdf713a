package commit

import (
	"context"
	"testing"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Collection fences the name of an unfinished fork up to the slot of its next creation.
func TestLatePushOfANewCommitAppliesAfterTheFenceOfAnUnfinishedFork(t *testing.T) {
	const createdSlot = 4
	newWrite := func(validationFloor uint64) lateWrite {
		fence := repostate.Operation{Fence: &repostate.Fence{ValidationFloor: validationFloor}}
		return lateWrite{
			known: operations{deletion}, later: operations{newPush(3, 1, 0, 3), fence, newPush(3, 1, 3, 0)}, operation: newPush(3, 1, 0, 4), headDelay: stallDuration,
			request: Request{CopyHints: CopyHints{LacksSharedObject: func(context.Context, *repostate.State) (bool, error) { return true, nil }}},
		}
	}
	newWrite(createdSlot).requireApplied(t)
	newWrite(createdSlot + 1).requireRefused(t) // Such a floor may be that of a pruning, which has dropped the objects of a copy.
}
