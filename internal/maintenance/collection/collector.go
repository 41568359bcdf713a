// Package collection removes a repository's garbage: first from its state, and then from the bucket.
// Each step plans on one state and a listing, and a dry run reports those plans without executing them.
package collection

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/compaction"
	"github.com/veltrane/packlog/internal/maintenance/inventory"
	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/maintenance/lineage"
	"github.com/veltrane/packlog/internal/maintenance/treecache"
	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Collector runs the collections of one process. It is safe for concurrent use.
type Collector struct {
	*job.Environment
	compactor *compaction.Compactor
	refresher *treecache.Refresher
}

// NewCollector starts no goroutine.
func NewCollector(env *job.Environment, compactor *compaction.Compactor, refresher *treecache.Refresher) *Collector {
	return &Collector{Environment: env, compactor: compactor, refresher: refresher}
}

// Target is a repository to collect, and what the caller has already read of it.
type Target struct {
	Name reponame.Name
	// DueMarkers and InitialState, which may be nil, are those of job.Run.
	DueMarkers   []string
	InitialState *repostate.State
	// HasShards reports a sharded upload, which the state of a restored log may not know of.
	HasShards bool
	// NextSweepAt is zero outside a sweep.
	NextSweepAt time.Time
}

// ErrNotFound reports a name that has never held a repository, and has no garbage.
var ErrNotFound = errors.New("repository does not exist")

// Collect prunes, settles and deletes the garbage of one repository, as far as
// policy allows, and passes the result to observer. With zero grace and
// retention, one call does the whole job. It lists all of due/ to find the
// repository's markers.
func (c *Collector) Collect(ctx context.Context, name reponame.Name, policy job.Policy, observer job.Observer) (abortedUploadCount int, err error) {
	repo, err := lineage.SyncRepository(ctx, c.Environment, name)
	if err != nil {
		return 0, err
	}
	return c.CollectFromState(ctx, repo, policy, observer)
}

// CollectFromState is Collect for the repository and the deletions of repo.State.
func (c *Collector) CollectFromState(ctx context.Context, repo lineage.SyncedRepository, policy job.Policy, observer job.Observer) (abortedUploadCount int, err error) {
	name := repo.Name
	if policy, err = c.ResolveCommandPolicy(ctx, policy); err != nil {
		return 0, err
	}
	markers, err := c.ListDueMarkers(ctx, name)
	if err != nil {
		return 0, err
	}
	links, err := c.PrepareCollections(ctx)
	if err != nil {
		return 0, err
	}
	if !policy.DryRun && !policy.IsPurge() { // That replaces the damaged ones, as a purge does.
		if _, err := inventory.LoadPurgeRecords(ctx, c.Environment, name); err != nil {
			return 0, err
		}
	}
	report, err := c.CollectRepository(ctx, Target{Name: name, DueMarkers: markers, InitialState: repo.State}, links, policy, observer)
	if err != nil {
		return 0, err
	}
	if err := c.DeleteDerivedKeys(ctx, keys.GetPrefix(keys.DerivedRoot, name), policy); err != nil {
		return 0, err
	}
	if err := c.deleteDamagedClonePacks(ctx, repo.Repository, policy); err != nil {
		return 0, err
	}
	if abortedUploadCount, err = c.AbortMultipartUploads(ctx, policy, name); err != nil {
		return abortedUploadCount, err
	}
	if repo.Log.NewCursor().State.Status == repostate.Absent && report.Deleted.KeyCount+report.Deferred.KeyCount+abortedUploadCount == 0 {
		return 0, ErrNotFound
	}
	return abortedUploadCount, nil
}

// CollectRepository runs one collection. links is the result of PrepareCollections.
func (c *Collector) CollectRepository(ctx context.Context, target Target, links repository.Links, policy job.Policy, observer job.Observer) (job.Report, error) {
	run := c.newCollection(c.OpenRepository(target.Name), links, policy, observer)
	run.DueMarkers, run.InitialState = slices.DeleteFunc(target.DueMarkers, c.IsPendingGuard), target.InitialState
	run.garbage.hasShards, run.scheduler.nextSweepAt = target.HasShards, target.NextSweepAt
	err := panicguard.Wrap(func() error { return run.runSteps(ctx) })()
	if err != nil || run.isLeftToClaimHolder {
		run.deliverAfterEarlyExit(ctx)
	}
	c.Counters.CollectionCount.Add(1)
	if observer.OnReport != nil {
		observer.OnReport(run.Report, err)
	}
	return run.Report, err
}
