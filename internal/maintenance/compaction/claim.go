package compaction

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// TakeoverPeriod is the time that one key of a claim covers. Another instance takes over within 2.5 periods of the owner's crash.
const TakeoverPeriod = 20 * time.Second

// MaxClaimLifetime bounds the time from the creation of a key of a claim to the end of its period.
const MaxClaimLifetime = 2 * TakeoverPeriod

// claim marks a job as running. It only avoids duplicate work: the log decides between two jobs on the same packs.
type claim struct {
	env  *job.Environment
	name reponame.Name
	// keySuffix identifies the job. It is empty for the repack, split or regrouping, of which a repository runs one at a time.
	keySuffix string
}

func (c *Compactor) getRepackClaim(name reponame.Name) claim {
	return claim{env: c.Environment, name: name}
}

func (c *Compactor) getPromotionClaim(name reponame.Name) claim {
	return claim{env: c.Environment, name: name, keySuffix: "-promotion"}
}

func (c *Compactor) getGroupClaim(name reponame.Name, group mergeGroup) claim {
	if !group.isShared {
		return c.getRepackClaim(name)
	}
	return c.getNamedClaim(name, group.packs[0].Key)
}

func (c *Compactor) getNamedClaim(name reponame.Name, jobName string) claim {
	digest := sha256.Sum256([]byte(jobName))
	return claim{env: c.Environment, name: name, keySuffix: fmt.Sprintf("-%x", digest[:8])}
}

func (c claim) getKey(at time.Time) string {
	return keys.GetDerivedKey(c.name, keys.RepackClaim, fmt.Sprintf("%x%s", at.Truncate(TakeoverPeriod).Unix(), c.keySuffix))
}

// tryAcquire reports whether no other instance has claimed the current period. It then also claims the next one.
func (c claim) tryAcquire(ctx context.Context) (bool, error) {
	now, nonce := c.env.Clock.ReadTime(), c.env.OpenRepository(c.name).Log.Runtime.DrawNonce()
	for _, at := range []time.Time{now, now.Add(TakeoverPeriod)} {
		if isStored, err := objstore.CreateOrCompare(ctx, c.env.Store, c.getKey(at), nonce[:]); errors.Is(err, objstore.ErrNotFound) {
			return false, nil
		} else if !isStored {
			return false, err
		}
	}
	return true, nil
}

// isHeld reports whether an instance has claimed the current period.
func (c claim) isHeld(ctx context.Context) (bool, error) {
	_, err := c.env.Store.Get(ctx, c.getKey(c.env.Clock.ReadTime()), objstore.Range{})
	if errors.Is(err, objstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// waitUntilAcquired returns when this instance has claimed the current period. The caller must not be renewing the claim.
func (c claim) waitUntilAcquired(ctx context.Context) error {
	for {
		if isAcquired, err := c.tryAcquire(ctx); isAcquired || err != nil {
			return err
		}
		if !ctxtime.Sleep(ctx, TakeoverPeriod) {
			return context.Cause(ctx)
		}
	}
}

// startRenewal claims each period before it begins, until the caller calls stop. A short job writes nothing.
func (c claim) startRenewal(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for claimedKey := ""; ctxtime.Sleep(ctx, TakeoverPeriod/4); {
			now := c.env.Clock.ReadTime()
			for _, key := range []string{c.getKey(now), c.getKey(now.Add(TakeoverPeriod / 2))} {
				if key <= claimedKey {
					continue
				}
				if err := c.env.Store.Create(ctx, key, nil); err == nil || errors.Is(err, objstore.ErrExists) {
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

// claimFirstGroup claims the first of groups that no instance has claimed, and returns its index, or -1.
// One listing replaces a failed write for each group that is in progress.
func (c *Compactor) claimFirstGroup(ctx context.Context, name reponame.Name, groups []mergeGroup) (int, error) {
	if len(groups) == 0 {
		return -1, nil
	}
	now, isClaimed := c.Clock.ReadTime(), map[string]bool{}
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: c.getRepackClaim(name).getKey(now)}) {
		if err != nil {
			return -1, err
		}
		isClaimed[info.Key] = true
	}
	for index, group := range groups {
		if groupClaim := c.getGroupClaim(name, group); !isClaimed[groupClaim.getKey(now)] {
			if isAcquired, err := groupClaim.tryAcquire(ctx); isAcquired || err != nil {
				return index, err
			}
		}
	}
	return -1, nil
}

// runIfAcquired calls run, and renews the claim meanwhile, unless another instance has it.
func (c claim) runIfAcquired(ctx context.Context, run func(context.Context) error) (hasRun bool, _ error) {
	if isAcquired, err := c.tryAcquire(ctx); !isAcquired {
		return false, err
	}
	defer c.startRenewal(ctx)()
	return true, run(ctx)
}
