package mergequeue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
)

// commitOutcomes ends the leading entries whose outcome is final, and moves the branch to the last merged one.
// An entry whose landing keeps failing, as for a damaged fork, delays no earlier one, and the later ones only until its timeout.
func commitOutcomes(ctx context.Context, s *step) error {
	first, timeout := s.plan.Entries[0], s.branch.GetState().GetCheckTimeout(s.plan.Ref)
	outcome := first.NewEnded(repostate.EntryFailed, fmt.Sprintf("timed out: the required checks had no result after %s", timeout))
	var err error
	for endedCount := min(len(s.plan.Ended), merge.MaxSourceCount); endedCount > 0; endedCount /= 2 {
		if err = s.commitLanding(ctx, s.plan.Ended[:endedCount]); s.ignoreLostRace(err) == nil || errors.Is(err, repolog.ErrOutcomeUnknown) {
			return err
		}
		outcome = first.NewEnded(repostate.EntryCanceled, fmt.Sprintf("timed out: the entry could not be landed within %s; the server's log has the error", timeout))
	}
	if s.getTimeUntilTimeout() > 0 {
		return err
	}
	_, timeoutErr := s.branch.CommitPush(ctx, s.newPush(repostate.QueueChange{Ended: []repostate.QueueStatus{outcome}, IsTimeout: true}))
	return errors.Join(err, timeoutErr)
}

// commitLanding commits ended, a prefix of the plan's outcomes. If one of the merged entries must not land, it cancels those instead.
func (s *step) commitLanding(ctx context.Context, ended []repostate.QueueStatus) error {
	var merged []*repostate.QueueEntry
	for index, outcome := range ended {
		if outcome.State == repostate.EntryMerged {
			merged = append(merged, s.plan.Entries[index])
		}
	}
	if len(merged) == 0 {
		return s.commitEnded(ctx, ended...)
	}
	return s.branch.CommitMerges(ctx, listMergeRequests(merged), func(withdrawals []repostate.Verdict) (ingest.Request, error) {
		if canceled, err := s.listCancellations(ctx, merged, withdrawals); err != nil || len(canceled) > 0 {
			return s.newPush(repostate.QueueChange{Ended: canceled}), err
		}
		return s.newLandingPush(ctx, ended, merged)
	})
}

// newLandingPush returns the push of the outcomes ended. merged holds the entries of those that land.
func (s *step) newLandingPush(ctx context.Context, ended []repostate.QueueStatus, merged []*repostate.QueueEntry) (ingest.Request, error) {
	push := s.newPush(repostate.QueueChange{Ended: ended})
	push.Actor, push.Merges = merged[len(merged)-1].Actor, &repostate.MergeBatch{}
	push.RequiresFastForward = func(refName string) bool { return refName == s.plan.Ref }
	push.ConfirmAccess = func() (err error) {
		for index := 0; err == nil && index < len(merged); index++ {
			err = s.checkCredential(ctx, merged[index])
		}
		return err
	}
	for _, entry := range merged {
		request, result := newMergeRequest(entry), repostate.MergeResult{Status: repostate.Merged, Tip: entry.Candidate}
		if entry.Candidate == entry.Base {
			result.Status = repostate.UpToDate
		}
		push.Merges.Outcomes = append(push.Merges.Outcomes, repostate.MergeOutcome{
			RequestID: request.ID, Actor: entry.Actor, Results: []repostate.MergeResult{result}, Sources: []repostate.MergedSource{entry.Source},
		})
		if !entry.DeletesSource {
			continue
		}
		if mayDelete, err := s.branch.MayDeleteSource(ctx, request.Sources[0], entry.ObservedSlot); err != nil {
			return push, err
		} else if deletion := (repostate.RefUpdate{Name: entry.Source.Ref, Old: entry.Source.Commit}); mayDelete && !slices.Contains(push.Updates, deletion) {
			push.Updates, push.DependsOnSettings = append(push.Updates, deletion), true
		}
	}
	return push, nil
}

// commitWithdrawals cancels each entry whose source is withdrawn or whose credential is revoked. A landing does not rely on it.
func commitWithdrawals(ctx context.Context, s *step) error {
	withdrawals, err := s.branch.ListWithdrawals(ctx, listMergeRequests(s.plan.Entries))
	if err != nil {
		return err
	}
	canceled, err := s.listCancellations(ctx, s.plan.Entries, withdrawals)
	if err == nil {
		err = s.commitEnded(ctx, canceled...)
	}
	if s.isLostRace(err) { // The writer of the slot that outdated the step does not look for these withdrawals.
		return fmt.Errorf("%w: %s", errWithdrawalOutdated, err.Error())
	}
	return err
}

// errWithdrawalOutdated makes a task try again.
var errWithdrawalOutdated = errors.New("the cancellation of withdrawn entries lost to another step")

// listCancellations returns the outcomes of those of entries that must not land. withdrawals is parallel to entries.
func (s *step) listCancellations(ctx context.Context, entries []*repostate.QueueEntry, withdrawals []repostate.Verdict) (canceled []repostate.QueueStatus, _ error) {
	for index, entry := range entries {
		var reason string
		if err := s.checkCredential(ctx, entry); errors.Is(err, s.ErrRevoked) {
			reason = err.Error()
		} else if err != nil {
			return nil, err
		}
		if reason = cmp.Or(reason, withdrawals[index].Message); reason != "" {
			canceled = append(canceled, entry.NewEnded(repostate.EntryCanceled, reason))
		}
	}
	return canceled, nil
}

func (s *step) checkCredential(ctx context.Context, entry *repostate.QueueEntry) error {
	if entry.Credential == nil {
		return nil
	}
	return s.CheckCredential(ctx, entry.Actor, *entry.Credential)
}
