package merge

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/repository/commit"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

// checkDependencies fails if a slot that the client may not have observed has deleted the
// repository, rewound the ref or merged a source of request. Other updates of the ref do not matter.
func (t *target) checkDependencies(ctx context.Context, write *commit.Write, request *repostate.MergeRequest) error {
	history := newRefHistory(t)
	verdict, err := write.CheckRecords(ctx, max(t.ref.Slot, t.state.DeletedSlot), func(record *repostate.Record) (bool, error) {
		err := history.addRecord(ctx, record)
		isMerged := func(source repostate.MergeSource) bool {
			return history.mergeSlotByCommit[source.Commit] > 0 || len(history.mergedCommitsByRef[source.Ref]) > 0
		}
		return record.Slot == t.state.DeletedSlot || history.rewindSlot > 0 || slices.ContainsFunc(request.Sources, isMerged), err
	})
	return cmp.Or(err, repoadmin.CheckVerdict(t.repo.Name, verdict))
}

// checkRewrites fails if a slot that the client cannot have observed has deleted or rewritten the ref of one of sources. Those
// were resolved on r.state, and so would have commits that the client did not mean. write is that of the request in r.
func (r *sourceRepository) checkRewrites(ctx context.Context, write *commit.Write, sources []*repostate.MergeSource) (repostate.Verdict, error) {
	r.refs = map[string]repostate.Ref{}
	for _, source := range sources {
		r.refs[source.Ref] = repostate.Ref{}
	}
	delete(r.refs, "")
	if err := r.readRefs(ctx); err != nil {
		return repostate.Verdict{}, err
	}
	var lastSlot uint64
	for _, ref := range r.refs {
		lastSlot = max(lastSlot, ref.Slot)
	}
	var rewrittenRef string
	verdict, err := write.CheckLaterRecords(ctx, lastSlot, func(record *repostate.Record) (_ bool, err error) {
		rewrittenRef, err = r.findRewrittenRef(ctx, record)
		return rewrittenRef != "", err
	})
	if !verdict.IsAccepted() && rewrittenRef != "" {
		verdict.Message = fmt.Sprintf("source %s was deleted or rewritten after the observed slot", rewrittenRef)
	}
	return verdict, err
}

// findRewrittenRef returns one of r.refs that record deletes or updates by other than a fast-forward, or "".
func (r *sourceRepository) findRewrittenRef(ctx context.Context, record *repostate.Record) (string, error) {
	for _, decision := range record.Decisions {
		push := decision.Operation.Push
		for index := 0; push != nil && decision.Verdict.IsAccepted() && index < len(push.Updates); index++ {
			update := &push.Updates[index]
			if _, isSource := r.refs[update.Name]; isSource {
				if isKept, err := r.keepsCommit(ctx, update, update.Old); err != nil || !isKept {
					return update.Name, err
				}
			}
		}
	}
	return "", nil
}
