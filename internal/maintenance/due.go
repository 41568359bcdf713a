package maintenance

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// minDueDelay keeps a new marker out of the sweep that writes it.
const minDueDelay = time.Minute

// guardSuffix ends the nonce of a marker that covers a write in progress.
const guardSuffix = "-guard"

func (m *Maintainer) putDueMarker(ctx context.Context, repo *repository.Repository, dueAt time.Time) error {
	return m.options.Store.Put(ctx, keys.GetDueKey(dueAt, repo.Name, repo.Log.DrawNonce()), objstore.NewBody(nil))
}

// putGuardMarker precedes a write outside uploads/. A collection that runs before that
// write cannot see it, so only the writer deletes the marker before it is due.
func (m *Maintainer) putGuardMarker(ctx context.Context, repo *repository.Repository) (key string, err error) {
	key = keys.GetDueKey(m.readTime().Add(DefaultGrace), repo.Name, repo.Log.DrawNonce()) + guardSuffix
	return key, m.options.Store.Put(ctx, key, objstore.NewBody(nil))
}

// putPurgeMarker covers the writes that are in flight during a purge. It has no nonce, so the purges of
// one minute share it. That is safe because nobody deletes it before it is due.
func (m *Maintainer) putPurgeMarker(ctx context.Context, name reponame.Name) error {
	return m.options.Store.Put(ctx, keys.GetDueKey(m.readTime().Add(DefaultGrace), name, [8]byte{})+guardSuffix, objstore.NewBody(nil))
}

func (m *Maintainer) isPendingGuard(key string) bool {
	return strings.HasSuffix(key, guardSuffix) && !m.isMarkerDue(key)
}

func (m *Maintainer) listDueMarkers(ctx context.Context, name reponame.Name) ([]string, error) {
	var storeKeys []string
	for info, err := range objstore.ListAll(ctx, m.options.Store, objstore.ListQuery{Prefix: keys.DueRoot}) {
		if err != nil {
			return nil, err
		}
		if _, repository, ok := keys.ParseDueKey(info.Key); ok && repository == name {
			storeKeys = append(storeKeys, info.Key)
		}
	}
	return storeKeys, nil
}

func (m *Maintainer) isMarkerDue(key string) bool {
	dueAt, _, _ := keys.ParseDueKey(key)
	return !dueAt.After(m.readTime())
}

// writeDueMarker records when the earliest remaining work is due, if any remains.
func (c *collection) writeDueMarker(ctx context.Context, roundTime func(time.Time) time.Time) error {
	dueTimes, err := c.listDueTimes(ctx, c.getState())
	if err != nil || len(dueTimes) == 0 {
		return err
	}
	dueAt := slices.MinFunc(dueTimes, time.Time.Compare)
	if earliest := c.readTime().Add(minDueDelay); dueAt.Before(earliest) {
		dueAt = earliest
	}
	c.report.DueAt = roundTime(dueAt)
	if dueAt = c.report.DueAt; c.policy.exceedsServerRetention {
		dueAt = c.readTime().Add(minDueDelay)
	}
	if !c.policy.DryRun {
		err = c.putDueMarker(ctx, c.repository, dueAt)
	}
	return err
}

func (c *collection) listDueTimes(ctx context.Context, state *repostate.State) ([]time.Time, error) {
	var dueTimes []time.Time
	unusedSources, err := syncedRepository{c.repository, state}.listUnusedSources(ctx)
	if err != nil {
		return nil, err
	}
	isUnsettled := len(planSettlement(listMergeablePacks(state), false, c.getMaxJobSize())) > 0
	if c.report.Deferred.KeyCount > 0 || len(unusedSources) > 0 || isUnsettled || state.HasCondemnedPacks() || state.Status == repostate.Frozen {
		dueTimes = append(dueTimes, c.readTime().Add(c.policy.Grace))
	}
	for _, pin := range state.Pins {
		if pin.Holder == "" {
			dueTimes = append(dueTimes, pin.Time.ToTime().Add(c.policy.getDeletionRetention()))
		}
	}
	pruneAt, pruneErr := c.getPruneTime(ctx, state)
	expireAt, expiryErr := c.findNextExpiry(ctx, state)
	return slices.DeleteFunc(append(dueTimes, pruneAt, expireAt), time.Time.IsZero), cmp.Or(pruneErr, expiryErr)
}

// replaceMarks writes a new due marker before this collection deletes any mark: an upload or
// a due marker. It cannot rely on the marks that it leaves, which an overlapping
// collection with an older state may delete. See journal/due-markers.md.
func (c *collection) replaceMarks(ctx context.Context, objects []storedObject, plan garbagePlan) error {
	if !c.policy.DryRun {
		if err := c.deliverEvents(ctx, c.repository, c.getState().Slot, c.nextSweepAt); err != nil {
			return err
		}
	}
	deletedKeyCount := len(plan.deletions) + len(c.obsoleteManifestKeys) + len(c.dueMarkers)
	if deletedKeyCount == 0 && slices.ContainsFunc(objects, isYoungUpload) {
		return nil
	}
	return c.writeDueMarker(ctx, func(dueAt time.Time) time.Time { return alignDueTime(dueAt, objects, c.policy.Grace) })
}

// alignDueTime saves visits. The uploads within their grace period cause one too, which should find the
// marker due. A busy repository has many such visits, whose markers should be due together.
func alignDueTime(dueAt time.Time, objects []storedObject, grace time.Duration) time.Time {
	switch {
	case slices.ContainsFunc(objects, func(stored storedObject) bool { return isYoungUpload(stored) && !stored.isManifest }):
		return dueAt.Add(grace).Truncate(grace)
	case slices.ContainsFunc(objects, isYoungUpload):
		return dueAt.Truncate(time.Minute)
	default:
		return dueAt
	}
}
