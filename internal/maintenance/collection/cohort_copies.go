package collection

import (
	"context"
	"maps"
	"slices"

	"github.com/veltrane/packlog/internal/maintenance/job"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// reconcileCohortCopies stores the missing copies of member lists, and deletes those of the cohorts that have ended. It needs no
// fence: a cohort whose slot is not after the state, and that the state lacks, is in no later state.
func (c *collection) reconcileCohortCopies(ctx context.Context) error {
	state := c.GetCollapsedState()
	if c.Policy.DryRun || state.SealSlot+state.RetainedSealSlot+state.LastReset.Slot == 0 { // A Reset may have dropped every seal.
		return nil
	}
	missing := map[string]*repostate.Cohort{}
	for _, cohort := range state.ListCohorts() {
		missing[cohortlist.GetCopyKey(cohort)] = cohort
	}
	var obsoleteKeys []string
	for info, err := range objstore.ListAll(ctx, c.Store, objstore.ListQuery{Prefix: keys.GetPrefix(keys.CohortsRoot, c.Repository.Name)}) {
		if err != nil {
			return err
		}
		if slot, isCopy := keys.ParseCohortKey(info.Key); isCopy && slot <= state.Slot && missing[info.Key] == nil {
			obsoleteKeys = append(obsoleteKeys, info.Key)
		}
		delete(missing, info.Key)
	}
	missingKeys := slices.Sorted(maps.Keys(missing))
	_, err := job.MapConcurrently(ctx, c.CollectionConcurrency, missingKeys, func(ctx context.Context, key string) (any, error) {
		return nil, c.StoreCohortCopy(ctx, c.Repository, missing[key])
	})
	if err != nil {
		return err
	}
	return c.deleteKeys(ctx, obsoleteKeys)
}
