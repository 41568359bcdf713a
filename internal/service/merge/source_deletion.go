package merge

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// isLocalBranch reports whether source names a branch of the target's repository, without a suffix and not as HEAD.
func isLocalBranch(source repostate.MergeSource) bool {
	return strings.HasPrefix(source.Ref, "refs/heads/") && trimRevision(source.Label) == source.Label
}

func authorizeDeletions(sources []repostate.MergeSource, authorize func(refName string) error) error {
	for _, source := range sources {
		if authorize != nil && isLocalBranch(source) {
			if err := authorize(source.Ref); err != nil {
				return fmt.Errorf("%w, and delete_sources would delete %s", err, source.Ref)
			}
		}
	}
	return nil
}

// sourceDeletion deletes the branches whose changes the target's ref has, unless they were updated since the request.
// It is a push of its own, so that a branch that moves does not make the log reject the merges of other calls.
type sourceDeletion struct {
	target  *target
	history *refHistory
	request *repostate.MergeRequest
	// results, in which IsSourceDeleted is set, were decided in decidedSlot.
	results     []Result
	decidedSlot uint64
}

func (d *sourceDeletion) deleteSources(ctx context.Context) error {
	t := d.target
	var lease *refLease
	for err := t.syncState(ctx); ; err = t.advanceState(ctx) {
		if err != nil {
			return err
		}
		if slot := t.state.FindRequestKey(d.getKey()); slot != 0 {
			return d.adoptAnswer(ctx, slot)
		}
		startedAt := time.Now()
		updates, err := d.planDeletions(ctx)
		if err == nil {
			err = d.fenceEarlierDeletions(ctx, updates)
		}
		if err != nil {
			return err
		}
		needsUnchangedTarget := len(updates) > 0 && !t.state.IsProtected(t.refName)
		if needsUnchangedTarget { // This update makes the log reject the push if the ref has changed.
			updates = append(updates, repostate.RefUpdate{Name: t.refName, Old: t.ref.ID, New: t.ref.ID})
		}
		err = d.commitDeletions(ctx, updates)
		if getRefusal(err).IsAccepted() || t.repo.Log.NewCursor().State.Slot <= t.state.Slot {
			return err
		}
		if needsUnchangedTarget && lease == nil {
			lease = t.startLease(ctx, t.refName, deletionHolder, leaseDelay)
			defer lease.stop()
		}
		if lease != nil {
			lease.recordLoss(startedAt)
		}
	}
}

// getKey returns the key under which the log records IsSourceDeleted, or 0 if the request has none.
func (d *sourceDeletion) getKey() repostate.RequestID {
	if d.request.ID.GetKey() == 0 {
		return 0
	}
	// An earlier use of the request's key was decided in an earlier slot. It may have stated the same observed slot.
	return repostate.NewRequestID(d.request.Actor, "delete_sources", d.request.ID[:], binary.AppendUvarint(nil, d.decidedSlot))
}

// commitDeletions also records the values of IsSourceDeleted of a keyed request, so that every copy returns those, whatever happens to the branches.
func (d *sourceDeletion) commitDeletions(ctx context.Context, updates []repostate.RefUpdate) (err error) {
	var answer *repostate.MergeAnswer
	if key := d.getKey(); key != 0 {
		answer = &repostate.MergeAnswer{Key: key}
		for _, result := range d.results {
			answer.IsSourceDeleted = append(answer.IsSourceDeleted, result.IsSourceDeleted)
		}
	}
	if len(updates) > 0 {
		_, err = d.target.commitPush(ctx, ingest.Request{Updates: updates, DependsOnSettings: true, SelectLeases: ignoreLeases, MergeAnswer: answer})
	} else if answer != nil {
		err = d.target.commitAnswer(ctx, answer, d.target.state.Slot)
	}
	return err
}

// adoptAnswer sets IsSourceDeleted to the values that a copy has recorded in slot.
func (d *sourceDeletion) adoptAnswer(ctx context.Context, slot uint64) error {
	log := d.target.repo.Log
	record, err := log.History.ReadRecord(ctx, slot)
	if err != nil {
		return err
	}
	operation := record.FindKeyedOperation(d.getKey())
	if operation == nil || operation.MergeAnswer == nil || len(operation.MergeAnswer.IsSourceDeleted) != len(d.results) {
		return commit.ErrChangedAgain
	}
	for index, isDeleted := range operation.MergeAnswer.IsSourceDeleted {
		d.results[index].IsSourceDeleted = isDeleted
	}
	return cmp.Or(log.Verdicts.ConfirmRecord(ctx, record, nil), d.fenceEarlierDeletions(ctx, nil))
}

// planDeletions returns the deletions that are valid on the target's state, and sets IsSourceDeleted as it is after them.
func (d *sourceDeletion) planDeletions(ctx context.Context) (updates []repostate.RefUpdate, err error) {
	t := d.target
	for index := range d.results {
		d.results[index].IsSourceDeleted = false
	}
	if t.state.DeletedSlot > d.request.ObservedSlot { // After a rename the branches exist under another name.
		return nil, nil
	}
	refs := make([]repostate.Ref, len(d.results))
	err = t.repo.Log.ReadRefs(ctx, t.state, func(view repostate.RefView) {
		for index, source := range d.request.Sources {
			refs[index], _ = view.Get(source.Ref)
		}
	})
	if err != nil {
		return nil, err
	}
	wasKept, err := d.readFormerSettings(ctx)
	for index := 0; err == nil && index < len(d.results); index++ {
		source, result, ref := d.request.Sources[index], &d.results[index], refs[index]
		if !isLocalBranch(source) || result.Status != repostate.Merged && result.Status != repostate.UpToDate {
			continue
		}
		if !t.mayDeleteSource(source, ref, d.request.ObservedSlot) || wasKept(ref.Name) {
			result.IsSourceDeleted = ref.ID.IsZero()
			continue
		}
		result.IsSourceDeleted, err = d.hasResult(ctx, result.Tip)
		if update := (repostate.RefUpdate{Name: ref.Name, Old: ref.ID}); result.IsSourceDeleted && !slices.Contains(updates, update) {
			updates = append(updates, update)
		}
	}
	return updates, err
}

// mayDeleteSource reports whether ref, the branch of source, is unchanged since observedSlot, and no setting keeps it.
func (t *target) mayDeleteSource(source repostate.MergeSource, ref repostate.Ref, observedSlot uint64) bool {
	isKept := ref.Name == t.refName || ref.Name == t.state.Head || t.state.IsProtected(ref.Name) || t.state.HasMergeQueue(ref.Name)
	return ref.ID == source.Commit && ref.Slot <= observedSlot && !isKept && t.state.Status == repostate.Active
}

// fenceEarlierDeletions covers the sources that results reports as deleted, other than by updates. The fence of an earlier copy may have failed.
func (d *sourceDeletion) fenceEarlierDeletions(ctx context.Context, updates []repostate.RefUpdate) error {
	var earlier []repostate.RefUpdate
	for index, source := range d.request.Sources {
		if deletion := (repostate.RefUpdate{Name: source.Ref, Old: source.Commit}); d.results[index].IsSourceDeleted && !slices.Contains(updates, deletion) {
			earlier = append(earlier, deletion)
		}
	}
	if len(earlier) == 0 {
		return nil
	}
	return d.target.ingester.FenceWithdrawnSources(ctx, d.target.repo, d.target.state, earlier)
}

// hasResult reports whether the target's ref still reaches tip, the value that it had after a source.
func (d *sourceDeletion) hasResult(ctx context.Context, tip object.ID) (bool, error) {
	t := d.target
	if err := d.history.readMissingSlots(ctx, d.request.ObservedSlot); err != nil || t.ref.ID.IsZero() {
		return false, err
	}
	if max(d.history.rewindSlot, t.state.ValidationFloor) <= d.request.ObservedSlot { // A repair, which may drop updates, raises the floor.
		return true, nil
	}
	return containsCommit(ctx, t.repo.OpenObjects(t.state), t.ref.ID, tip)
}

// readFormerSettings returns whether a branch may have been protected or the default one at some time since
// the decision. The first call may have kept it for that reason, and so its copies keep it too.
func (d *sourceDeletion) readFormerSettings(ctx context.Context) (wasKept func(refName string) bool, _ error) {
	var former repostate.Settings
	hasNewHead := false
	for record, err := range d.target.repo.Log.History.ReadCachedRecords(ctx, d.decidedSlot+1, d.target.state.ConfiguredSlot) {
		if err != nil {
			return nil, err
		}
		for _, decision := range record.Decisions {
			if configure := decision.Operation.GetConfigure(); configure != nil && decision.Verdict.IsAccepted() {
				former.Protected, hasNewHead = append(former.Protected, configure.Unprotect...), hasNewHead || configure.Head != ""
			}
		}
	}
	return func(refName string) bool { return hasNewHead || former.IsProtected(refName) }, nil
}
