package commit

import (
	"context"
	"testing"

	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Each of these operations raises the validation floor over the first push of the branch.
func TestLatePushOfANewCommitIsRefusedOnlyAfterALossOfObjects(t *testing.T) {
	const packKey = "packs/acme/app/input"
	for name, test := range map[string]struct {
		operation    repostate.Operation
		dropsObjects bool
	}{
		"fence of an unfinished fork": {repostate.Operation{Fence: &repostate.Fence{ValidationFloor: 100}}, false},
		"split":                       {repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{packKey}, KeepsObjects: true}}, false},
		"pruning":                     {repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{packKey}}}, true},
		"fence of a restore":          {repostate.Operation{Fence: &repostate.Fence{Floor: 100, ValidationFloor: 100}}, true},
	} {
		write := lateWrite{
			known: operations{{Condemn: &repostate.Condemn{}, Pack: &repostate.Pack{Key: packKey, Base: 2}}},
			later: operations{newPush(3, 1, 0, 3), newPush(3, 1, 3, 0), test.operation}, operation: newPush(3, 1, 0, 4), headDelay: stallDuration,
			request: Request{CopyHints: CopyHints{LacksSharedObject: func(context.Context, *repostate.State) (bool, error) { return true, nil }}},
		}
		if test.dropsObjects {
			t.Run(name, write.requireRefused)
		} else {
			t.Run(name, write.requireApplied)
		}
	}
}
