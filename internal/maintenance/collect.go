package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/process/panicguard"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// collection is one run of the collector on one repository.
type collection struct {
	*Maintainer
	repository *repository.Repository
	policy     Policy
	observer   Observer
	report     *Report
	// obsoleteManifestKeys holds the announcements of this run's own operations.
	// The run does or records their follow-up work, so it can delete them.
	obsoleteManifestKeys []string
	// dueMarkers holds the markers that were listed before the run started, which it deletes last.
	dueMarkers []string
	// markedSlot is the slot of the last head marker that this run has stored.
	markedSlot uint64
	// hasShards is visit.hasShards.
	hasShards bool
	// nextSweepAt is visit.nextSweepAt.
	nextSweepAt time.Time
	// initialState is the first fresh state of the run. The policy applies only to the repository
	// and the deletions in it, and not to those that the name gains while the run is paused.
	initialState *repostate.State
	links        repository.Links
	// toleratesMissingPacks lets the run delete garbage although a live pack is missing.
	toleratesMissingPacks bool
	// unreadableKeys names the live packs that the run found lost or damaged.
	unreadableKeys []string
}

// ErrNotFound reports a name that has never held a repository, and has no garbage.
var ErrNotFound = errors.New("repository does not exist")

// Collect prunes, settles and deletes the garbage of one repository, as far as
// policy allows, and passes the result to observer. With zero grace and
// retention, one call does the whole job. It lists all of due/ to find the
// repository's markers.
func (m *Maintainer) Collect(ctx context.Context, name reponame.Name, policy Policy, observer Observer) (abortedUploadCount int, err error) {
	repo, err := m.syncRepository(ctx, name)
	if err != nil {
		return 0, err
	}
	return m.collectFromState(ctx, repo, policy, observer)
}

// collectFromState is Collect for the repository and the deletions of repo.state.
func (m *Maintainer) collectFromState(ctx context.Context, repo syncedRepository, policy Policy, observer Observer) (abortedUploadCount int, err error) {
	name := repo.Name
	if policy, err = m.resolveCommandPolicy(ctx, policy); err != nil {
		return 0, err
	}
	markers, err := m.listDueMarkers(ctx, name)
	if err != nil {
		return 0, err
	}
	links, err := m.prepareCollections(ctx)
	if err != nil {
		return 0, err
	}
	report, err := m.collectRepository(ctx, visit{name: name, dueMarkers: markers, initialState: repo.state}, links, policy, observer)
	if err != nil {
		return 0, err
	}
	if err := m.deleteDerivedKeys(ctx, keys.GetPrefix(keys.DerivedRoot, name), policy); err != nil {
		return 0, err
	}
	if err := m.deleteDamagedClonePacks(ctx, repo.Repository, policy); err != nil {
		return 0, err
	}
	if abortedUploadCount, err = m.abortMultipartUploads(ctx, policy, name); err != nil {
		return abortedUploadCount, err
	}
	if repo.Log.NewCursor().State.Status == repostate.Absent && report.Deleted.KeyCount+report.Deferred.KeyCount+abortedUploadCount == 0 {
		return 0, ErrNotFound
	}
	return abortedUploadCount, nil
}

func (m *Maintainer) collectRepository(ctx context.Context, visit visit, links repository.Links, policy Policy, observer Observer) (Report, error) {
	report := Report{Repository: visit.name}
	run := &collection{
		Maintainer: m, repository: m.options.OpenRepository(visit.name), policy: policy, observer: observer, report: &report, links: links,
		dueMarkers: slices.DeleteFunc(visit.dueMarkers, m.isPendingGuard), hasShards: visit.hasShards, initialState: visit.initialState,
		nextSweepAt: visit.nextSweepAt,
	}
	err := panicguard.Wrap(func() error { return run.runSteps(ctx) })()
	m.stats.collectionCount.Add(1)
	if observer.OnReport != nil {
		observer.OnReport(report, err)
	}
	return report, err
}

// runSteps first removes packs from the state, and then from the bucket. A
// crash between any two writes leaves an object under uploads/ or due/, which
// leads a later sweep to the remaining work.
func (c *collection) runSteps(ctx context.Context) error {
	state, err := c.repository.Log.ReadState(ctx, repolog.Fresh)
	if err != nil {
		return err
	}
	c.initialState = cmp.Or(c.initialState, state)
	isQuiet := hasElapsed(c.policy.Grace, state.Time.ToTime(), c.readTime())
	if state.Status == repostate.Frozen {
		if err := c.finishRename(ctx, state); err != nil {
			return err
		}
	}
	if err := c.releaseExpiredDeletions(ctx, state); err != nil {
		return err
	}
	if err := c.deleteExpiredRefs(ctx, state); err != nil {
		return err
	}
	// A pack that cannot be rewritten must not keep garbage in the bucket.
	rewriteErr := c.rewritePacks(ctx, c.shouldSettle(ctx, isQuiet))
	if rewriteErr == nil && !c.policy.IsPurge() {
		rewriteErr = c.maintainSnapshot(ctx, isQuiet || c.policy.Exhaustive)
	}
	// A damaged repository must not keep a secret. Otherwise the exhaustive pruning must have found all that the refs need.
	c.toleratesMissingPacks = c.policy.IsPurge() || c.policy.isPartOfPurge() && rewriteErr == nil
	if err := c.collectGarbage(ctx); err != nil || c.policy.DryRun {
		return errors.Join(rewriteErr, err)
	}
	if rewriteErr == nil {
		if err := c.updateTipHint(ctx, c.repository); err != nil {
			return err
		}
	}
	// collectGarbage has written a marker for the work that failed, so the old ones would only accumulate.
	return errors.Join(rewriteErr, c.deleteKeys(ctx, c.dueMarkers))
}

func (c *collection) finishRename(ctx context.Context, frozen *repostate.State) error {
	c.reportProgress("finishing the rename to %s", frozen.RenameTarget)
	if c.policy.DryRun {
		return nil
	}
	return c.repository.FinishRename(ctx, repository.GetRename(c.repository.Name, frozen))
}

// getState returns the newest state that this process knows. Every step may start from a stale one.
func (c *collection) getState() *repostate.State { return c.repository.Log.NewCursor().State }

func (c *collection) reportProgress(format string, arguments ...any) {
	if c.observer.OnProgress != nil {
		c.observer.OnProgress(c.repository.Name, fmt.Sprintf(format, arguments...))
	}
}
