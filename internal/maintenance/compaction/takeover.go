package compaction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// SumBacklogs returns job.Stats.UnoptimizedBytes.
func (c *Compactor) SumBacklogs() (byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, backlog := range c.backlogs {
		byteCount += backlog
	}
	return byteCount
}

// TakeoverPeriod is the time that one claim of a repository's repack covers. Another instance takes over within 2.5 periods
// of the owner's crash. A claim only avoids duplicate work: the log decides between two repacks of the same packs.
const TakeoverPeriod = 20 * time.Second

func getClaimKey(name reponame.Name, at time.Time) string {
	return keys.GetDerivedKey(name, keys.RepackClaim, fmt.Sprintf("%x", at.Truncate(TakeoverPeriod).Unix()))
}

// tryClaimRepack reports whether no other instance has claimed the current period. It then also claims the next one.
func (c *Compactor) tryClaimRepack(ctx context.Context, name reponame.Name) (bool, error) {
	now, nonce := c.Clock.ReadTime(), c.OpenRepository(name).Log.Runtime.DrawNonce()
	for _, at := range []time.Time{now, now.Add(TakeoverPeriod)} {
		if isStored, err := objstore.CreateOrCompare(ctx, c.Store, getClaimKey(name, at), nonce[:]); errors.Is(err, objstore.ErrNotFound) {
			return false, nil
		} else if !isStored {
			return false, err
		}
	}
	return true, nil
}

// waitForClaim returns when this instance has claimed the current period. The caller must not be renewing a claim.
func (c *Compactor) waitForClaim(ctx context.Context, name reponame.Name) error {
	for {
		if isClaimed, err := c.tryClaimRepack(ctx, name); isClaimed || err != nil {
			return err
		}
		if !ctxtime.Sleep(ctx, TakeoverPeriod) {
			return context.Cause(ctx)
		}
	}
}

// startRenewingClaim claims each period before it begins, until the caller calls stop. A short repack writes nothing.
func (c *Compactor) startRenewingClaim(ctx context.Context, name reponame.Name) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for claimedKey := ""; ctxtime.Sleep(ctx, TakeoverPeriod/4); {
			now := c.Clock.ReadTime()
			for _, key := range []string{getClaimKey(name, now), getClaimKey(name, now.Add(TakeoverPeriod/2))} {
				if key > claimedKey && c.Store.Put(ctx, key, objstore.NewBody(nil)) == nil {
					claimedKey = key
				}
			}
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// findRepack returns the only group of groups that is a repack or a split.
func findRepack(groups []mergeGroup) (_ mergeGroup, isFound bool) {
	if index := slices.IndexFunc(groups, func(group mergeGroup) bool { return group.optimize }); index >= 0 {
		return groups[index], true
	}
	return mergeGroup{}, false
}

// watchRepack starts to wait in the background for group, the repack that is due in state.
func (c *Compactor) watchRepack(name reponame.Name, state *repostate.State, group mergeGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isWatched := c.backlogs[name]; isWatched || len(c.backlogs) >= job.MaxBackgroundJobs {
		return
	}
	c.backlogs[name] = odb.SumUnoptimizedSizes(state)
	c.StartGoroutine(func(ctx context.Context) {
		err := panicguard.Wrap(func() error { return c.awaitRepacks(ctx, name, group.packs[0].Key) })()
		c.LogFailure(ctx, "takeover of a repack failed", name, err)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.backlogs, name)
	})
}

// awaitRepacks returns when no repack is due, or when it has scheduled one that was due and unclaimed
// after a whole period. firstKey is the key of the first input of the repack that is due now.
func (c *Compactor) awaitRepacks(ctx context.Context, name reponame.Name, firstKey string) error {
	for ctxtime.Sleep(ctx, TakeoverPeriod) {
		group, isDue, err := c.loadDueRepack(ctx, name)
		if !isDue {
			return err
		}
		if group.packs[0].Key != firstKey {
			firstKey = group.packs[0].Key
			continue
		}
		isClaimed, err := c.tryClaimRepack(ctx, name)
		if isClaimed {
			c.scheduleMerge(name, group)
		}
		if isClaimed || err != nil {
			return err
		}
	}
	return nil
}

// loadDueRepack sends no request if the cached state shows that no repack is due.
func (c *Compactor) loadDueRepack(ctx context.Context, name reponame.Name) (group mergeGroup, isDue bool, _ error) {
	log := c.OpenRepository(name).Log
	if cached := log.NewCursor().State; cached.Slot > 0 {
		if _, isDue = findRepack(c.planMerges(cached)); !isDue {
			return group, false, nil
		}
	}
	state, err := log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return group, false, err
	}
	group, isDue = findRepack(c.planMerges(state))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.backlogs[name] = odb.SumUnoptimizedSizes(state)
	return group, isDue, nil
}
