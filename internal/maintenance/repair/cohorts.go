package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/cohortlist"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// expandCohorts returns state with every pack, except those of a cohort whose slot, the copy of its list and the state before that slot are all lost.
func expandCohorts(ctx context.Context, log *repolog.Log, state *repostate.State) (*repostate.State, error) {
	members := repostate.CohortMembers{}
	for _, placeholder := range state.ListCollapsedCohorts() {
		stored, err := readMembers(ctx, log, placeholder.Cohort)
		if err != nil && !errors.Is(err, repostate.ErrDamaged) && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrLostHistory) {
			return nil, err
		} else if stored != nil {
			members[placeholder] = placeholder.UpdateMembers(stored)
		}
	}
	return state.ExpandCohorts(members), nil
}

// readMembers returns the members of cohort as its Seal had them, or nil. If it can read neither that slot nor the copy, it replays the earlier slots.
func readMembers(ctx context.Context, log *repolog.Log, cohort *repostate.Cohort) ([]*repostate.Pack, error) {
	if record, err := log.History.ReadRecord(ctx, cohort.Slot); err == nil {
		if members := cohort.FindMembers(record); members != nil {
			return members, nil
		}
	}
	if members, err := cohortlist.ReadCopy(ctx, log.Store.Bucket, cohort); !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, repostate.ErrDamaged) {
		return members, err
	}
	previous, err := log.History.LoadPartialStateAt(ctx, cohort.Slot-1, func(repostate.RefView) {})
	if err == nil && cohort.IsRetained() { // It may have replaced earlier cohorts.
		if previous, err = expandCohorts(ctx, log, previous); err == nil && slices.ContainsFunc(previous.ListCollapsedCohorts(), isOfRetainedCohort) {
			err = repostate.ErrLostHistory
		}
	}
	if err != nil {
		return nil, err
	}
	return cohort.RebuildMembers(previous), nil
}

func isOfRetainedCohort(pack *repostate.Pack) bool { return pack.Cohort.IsRetained() }

// expandState precedes the Reset, which must have every pack.
func (p *Plan) expandState(ctx context.Context) (err error) {
	if p.state == nil {
		return nil
	}
	if p.state, err = expandCohorts(ctx, p.stored.log, p.state); err != nil {
		return err
	}
	if lost := p.state.ListCollapsedCohorts(); lost != nil {
		return fmt.Errorf("%w of %s: slot %d listed %d packs, and the copy of that list and an earlier slot are lost too; nothing was changed. Restore one of those slots from a backup",
			ErrUnrepairable, p.name, lost[0].Cohort.Slot, lost[0].Cohort.PackCount)
	}
	return nil
}
