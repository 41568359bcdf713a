package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/report"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// branchDeletionOperation does not start with pushOperation, so that deletions do not lower the cost per push.
	branchDeletionOperation = "branch deletion"
	// expiringDirectory follows an agent's name in the branches that the expiry rule matches.
	expiringDirectory = "/expiring/"
	expiringPattern   = "refs/heads/agent-*" + expiringDirectory + "*"
	// expiryTolerance covers the resolution of the log's timestamps, and the skew of clocks.
	expiryTolerance = time.Second
)

func isExpiringBranch(name string) bool { return strings.Contains(name, expiringDirectory) }

// branchRemover ends the life of the busiest repository's branches: of half by a push, and of half by an expiry rule.
type branchRemover struct {
	*mixedRun
	events    *eventChecker
	deletions sync.WaitGroup
	// The counts are those of this generator's branches.
	createdCount, deletedCount, expiredCount atomic.Int64
}

// setExpiryRule needs a token with admin scope.
func (r *branchRemover) setExpiryRule(ctx context.Context) error {
	if r.BranchLifetime == 0 {
		return nil
	}
	rule := repostate.RefRule{Pattern: expiringPattern, ExpireAfterSeconds: int64(math.Ceil(r.BranchLifetime.Seconds()))}
	if err := r.busiest.getInstanceClient(0).CallAPI(ctx, http.MethodPatch, r.busiest.name, map[string]any{"ref_rules": []repostate.RefRule{rule}}, nil); err != nil {
		return fmt.Errorf("set the expiry rule for --branch-lifetime %s, which below 1m needs PACKLOG_ALLOW_SHORT_PERIODS=true on the instances: %w", r.BranchLifetime, err)
	}
	return nil
}

// newAgent returns the agent of the next branch of owner. The first branches stay, so that git can verify their fetches after the run.
func (r *branchRemover) newAgent(owner *branchOwner, base repogen.Version) *agent {
	owner.branchCount++
	number, directory := r.createdCount.Add(1), "/"
	isTemporary := r.BranchLifetime > 0 && number > pushFetchSampleCount
	if isTemporary && number%2 == 1 {
		directory = expiringDirectory
	}
	created := r.busiest.newAgent(fmt.Sprint(owner.name, directory, owner.branchCount), base)
	created.token, created.isTemporary = owner.token, isTemporary
	return created
}

// hasOutlived reports whether share of the lifetime has passed since updatedAt.
func (m *mixedRun) hasOutlived(updatedAt time.Time, share float64) bool {
	return m.BranchLifetime > 0 && time.Since(updatedAt).Seconds() >= share*m.BranchLifetime.Seconds()
}

// scheduleDeletion deletes branch by a push after the lifetime, unless it stays or the run ends first.
func (r *branchRemover) scheduleDeletion(ctx context.Context, results *recorder, branch oldBranch) {
	dueAt := time.Now().Add(r.BranchLifetime)
	if !branch.isTemporary || dueAt.After(results.startedAt.Add(r.Duration)) {
		return
	}
	r.deletions.Go(func() {
		if ctxtime.SleepUntil(ctx, dueAt) {
			results.recordFailure(r.deleteBranch(ctx, results, branch, dueAt))
		}
	})
}

// deleteBranch returns only the error of the listing that follows the deletion on another instance.
func (r *branchRemover) deleteBranch(ctx context.Context, results *recorder, branch oldBranch, dueAt time.Time) error {
	f := r.busiest
	pushClient, fetchClient := f.newPushAndFetchClients()
	update := gitclient.RefUpdate{Name: branch.name, Old: branch.tip}
	recordOutcome := r.events.expectUpdate(update)
	pushContext, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	err := retryPush(pushContext, pushClient.WithToken(branch.owner.token), f.name, gitclient.PushRequest{Updates: []gitclient.RefUpdate{update}}, r.newRetryHandler(ctx, results))
	recordOutcome(err)
	branch.owner.digest.recordUpdate(update, err)
	if results.recordOperation(branchDeletionOperation, dueAt, err); err != nil {
		return nil //nolint:nilerr // It is recorded.
	}
	r.deletedCount.Add(1)
	refs, err := r.listRefs(ctx, results, fetchClient, branch.name)
	if err == nil && len(refs) > 0 {
		return fmt.Errorf("%s is listed after its deletion was acknowledged", branch.name)
	}
	return err
}

func (r *branchRemover) listRefs(ctx context.Context, results *recorder, client *gitclient.Client, prefix string) (refs []gitclient.Ref, err error) {
	err = r.retryOperation(ctx, results, func(ctx context.Context) (err error) {
		refs, err = client.ListRefs(ctx, r.busiest.name, prefix)
		return err
	})
	return refs, err
}

// checkExpiries lists the expiring branches of owner, which must not push meanwhile.
func (r *branchRemover) checkExpiries(ctx context.Context, results *recorder, owner *branchOwner) error {
	refs, err := r.listRefs(ctx, results, r.busiest.client, "refs/heads/"+owner.name+expiringDirectory)
	if err != nil {
		return err
	}
	expiredCount, err := owner.expiring.checkRefs(refs, time.Now().Add(expiryTolerance-r.BranchLifetime))
	r.expiredCount.Add(int64(expiredCount))
	return err
}

func (r *branchRemover) addCounts(run *report.Run) {
	run.AddMetric("branches created", float64(r.createdCount.Load()), "")
	run.AddMetric("branches deleted by a push", float64(r.deletedCount.Load()), "")
	run.AddMetric("branches deleted by the expiry rule", float64(r.expiredCount.Load()), "")
}

// expiringBranches holds, by name, an agent's branches that the expiry rule matches, until a listing lacks them.
type expiringBranches map[string]expiringBranch

type expiringBranch struct {
	// id is zero after a failed push, whose effect is unknown.
	id object.ID
	// pushedAt precedes the start of its last push.
	pushedAt time.Time
}

func (b expiringBranches) recordUpdate(update gitclient.RefUpdate, pushedAt time.Time, pushErr error) {
	if pushErr != nil {
		update.New = object.ID{}
	}
	b[update.Name] = expiringBranch{id: update.New, pushedAt: pushedAt}
}

// checkRefs fails unless refs are exactly the recorded branches, apart from some that were last pushed before expiredBefore. It forgets those.
func (b expiringBranches) checkRefs(refs []gitclient.Ref, expiredBefore time.Time) (expiredCount int, _ error) {
	isListed := map[string]bool{}
	for _, ref := range refs {
		if branch, found := b[ref.Name]; !found || !branch.id.IsZero() && branch.id != ref.ID {
			return 0, fmt.Errorf("%s is listed at %s, but its acknowledged value is %q, or it has expired", ref.Name, ref.ID, branch.id)
		}
		isListed[ref.Name] = true
	}
	for name, branch := range b {
		if isListed[name] || branch.id.IsZero() {
			continue
		}
		if branch.pushedAt.After(expiredBefore) {
			return expiredCount, fmt.Errorf("%s is absent %s before it may expire", name, branch.pushedAt.Sub(expiredBefore))
		}
		delete(b, name)
		expiredCount++
	}
	return expiredCount, nil
}
