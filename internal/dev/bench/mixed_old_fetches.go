package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
)

const (
	oldFetchOperation     = "fetch of an old branch"
	unknownHavesOperation = oldFetchOperation + ", unknown haves"
	// retainedBranchCount, at scale 1, is the number of finished branches that outlive the others.
	retainedBranchCount = 1000
)

// oldBranch is a finished branch, without its trees.
type oldBranch struct {
	owner     *branchOwner
	name      string
	base, tip object.ID
	// objectCount counts the objects that tip adds to base.
	objectCount int
	isTemporary bool
}

// oldFetches retains a uniform sample of the finished branches of all ages, and fetches them by ID.
type oldFetches struct {
	*mixedRun
	mutex        sync.Mutex
	retained     []oldBranch
	offeredCount int
}

// offerBranch returns the branch that the sample does not retain, if there is one: offered, or an earlier one.
func (o *oldFetches) offerBranch(offered oldBranch, random *rand.Rand) (released oldBranch, isReleased bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.offeredCount++
	if o.OldFetchRate > 0 && len(o.retained) < o.scaleCount(retainedBranchCount)/o.PushGenerators+1 {
		o.retained = append(o.retained, offered)
		return oldBranch{}, false
	}
	if index := random.IntN(o.offeredCount); index < len(o.retained) {
		o.retained[index], offered = offered, o.retained[index]
	}
	return offered, true
}

func (o *oldFetches) pickBranch(random *rand.Rand) (branch oldBranch, found bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.retained) == 0 {
		return oldBranch{}, false
	}
	return o.retained[random.IntN(len(o.retained))], true
}

func (o *oldFetches) sendTraffic(ctx context.Context, results *recorder) {
	o.runArrivals(ctx, results, oldFetchStream, o.OldFetchRate, func(next arrival) {
		operation, haves := oldFetchOperation, []object.ID(nil)
		if o.UnknownHaves > 0 && next.random.IntN(2) == 0 {
			operation, haves = unknownHavesOperation, drawUnknownIDs(next.random, o.UnknownHaves)
		}
		ctxtime.SleepUntil(ctx, next.scheduledAt)
		if branch, found := o.pickBranch(next.random); found {
			results.recordOperation(operation, next.scheduledAt, o.retryOperation(ctx, results, func(ctx context.Context) error {
				return o.fetchBranch(ctx, branch, haves)
			}))
		}
	})
}

// fetchBranch makes the request of a client that has the base of branch, and newer commits of its own.
func (o *oldFetches) fetchBranch(ctx context.Context, branch oldBranch, unknownHaves []object.ID) error {
	result, err := o.busiest.client.Fetch(ctx, o.busiest.name, gitclient.FetchRequest{
		Wants: []object.ID{branch.tip}, Haves: append(unknownHaves, branch.base), FetchOptions: gitclient.FetchOptions{Output: io.Discard},
	})
	if err == nil {
		err = checkObjectCount(result.ObjectCount, branch.objectCount)
	}
	if err != nil {
		return fmt.Errorf("%s at %s: %w", branch.name, branch.tip, err)
	}
	return nil
}

func drawUnknownIDs(random *rand.Rand, count int) []object.ID {
	ids := make([]object.ID, count)
	for index := range ids {
		ids[index] = object.SHA1.HashObject(object.TypeCommit, binary.BigEndian.AppendUint64(nil, random.Uint64()))
	}
	return ids
}
