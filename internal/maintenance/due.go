package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

func (m *Maintainer) putDueMarker(ctx context.Context, name reponame.Name, dueAt time.Time) (key string, err error) {
	key = keys.GetDueKey(dueAt, name)
	return key, m.options.Store.Put(ctx, key, objstore.NewBody(nil))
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

// writeDueMarker records when the earliest remaining work is due, if any remains.
func (c *collection) writeDueMarker(ctx context.Context) error {
	dueTimes, err := c.listDueTimes(ctx, c.getState())
	if err != nil || len(dueTimes) == 0 {
		return err
	}
	// A marker in the past could be one that a concurrent sweep has listed and is about to delete.
	c.report.DueAt = slices.MinFunc(dueTimes, time.Time.Compare)
	if earliest := c.readTime().Add(time.Minute); c.report.DueAt.Before(earliest) {
		c.report.DueAt = earliest
	}
	if !c.policy.DryRun {
		_, err = c.putDueMarker(ctx, c.repository.Name, c.report.DueAt)
	}
	return err
}

func (c *collection) listDueTimes(ctx context.Context, state *repostate.State) ([]time.Time, error) {
	var dueTimes []time.Time
	hasUnusedSource := slices.ContainsFunc(state.Sources, state.CanReleaseSource)
	isUnsettled := len(planSettlement(listMergeablePacks(state), false, c.getMaxObjectCount())) > 0
	if c.report.Deferred.KeyCount > 0 || hasUnusedSource || isUnsettled || state.HasCondemnedPacks() {
		dueTimes = append(dueTimes, c.readTime().Add(c.policy.Grace))
	}
	for _, pin := range state.Pins {
		if pin.Holder == "" {
			dueTimes = append(dueTimes, pin.Time.ToTime().Add(c.policy.getDeletionRetention()))
		}
	}
	pruneAt, err := c.getPruneTime(ctx, state)
	if !pruneAt.IsZero() {
		dueTimes = append(dueTimes, pruneAt)
	}
	return dueTimes, err
}

// deleteDueMarkers deletes markers that were listed before the collection started.
func (c *collection) deleteDueMarkers(ctx context.Context, storeKeys []string) error {
	currentKey := keys.GetDueKey(c.report.DueAt, c.repository.Name)
	return c.deleteKeys(ctx, slices.DeleteFunc(slices.Clone(storeKeys), func(key string) bool { return key == currentKey }))
}
