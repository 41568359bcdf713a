package merge

import (
	"cmp"
	"context"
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
