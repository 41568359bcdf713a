package mergequeue

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/merge"
)

const (
	// maxConflictPathBytes bounds the paths of one conflict, which checkpoints hold until its entry ends.
	maxConflictPathBytes = 512
	// maxMessageBytes is the size of the messages from which a build takes no further entry.
	maxMessageBytes = 1 << 20
)

// commitBuilds builds the candidates of the first entries that lack one. An entry whose
// merge is refused, as for its size, gets a conflict, so that it cannot stop the later ones.
func commitBuilds(ctx context.Context, s *step) error {
	entries := s.plan.ListUnbuilt()
	if index := slices.IndexFunc(entries, func(entry *repostate.QueueEntry) bool { return entry.RequiresAdmission }); index >= 0 && s.IsShortLived {
		entries = entries[:index] // A command has no admission hook.
	}
	for entryCount := min(len(entries), merge.MaxSourceCount); entryCount > 0; entryCount /= 2 {
		err := s.commitChain(ctx, entries[:entryCount])
		refusal := merge.GetRefusal(err)
		if refusal.Code != repostate.Invalid && refusal.Code != repostate.Restricted {
			return err
		}
		if entryCount == 1 {
			built := entries[0].WithoutBuild()
			built.Base, built.Reason = s.plan.NextBase, fmt.Sprintf("%.500s", refusal.Message)
			_, err := s.branch.CommitPush(ctx, s.newPush(repostate.QueueChange{Built: []repostate.QueueStatus{built}}))
			return err
		}
	}
	return nil
}

// commitChain builds as many of the leading entries as fit one push.
func (s *step) commitChain(ctx context.Context, entries []*repostate.QueueEntry) error {
	requests, err := s.readRequests(ctx, entries)
	if err != nil {
		return err
	}
	spool := s.Ingester.NewSpool(ctx)
	defer spool.Close()
	chain, err := s.branch.BuildChain(ctx, s.plan.NextBase, requests, maxConflictPathBytes, spool)
	if err != nil {
		return err
	}
	builds, base := make([]repostate.QueueStatus, len(chain.Results)), s.plan.NextBase
	for index, result := range chain.Results {
		built := entries[index].WithoutBuild()
		built.Base, base = base, result.Tip
		if result.Status == repostate.Conflict {
			built.Reason, built.Paths = result.Reason, result.Paths
		} else {
			built.State, built.Candidate = repostate.EntryTesting, result.Tip
		}
		if len(entries[index].DeniedPaths) > 0 {
			built.TrustedBranches = chain.TrustedBranches
		}
		builds[index] = built
	}
	push := s.newPush(repostate.QueueChange{Built: builds})
	push.Pack = spool.NewReader()
	_, err = s.branch.CommitPush(ctx, push)
	return err
}

// readRequests returns the requests, with their messages, of as many of the leading entries as maxMessageBytes allows.
func (s *step) readRequests(ctx context.Context, entries []*repostate.QueueEntry) ([]*repostate.MergeRequest, error) {
	var tagIDs []object.ID
	var entryIndexes []int
	for index, entry := range entries {
		if !entry.MessageTag.IsZero() {
			tagIDs, entryIndexes = append(tagIDs, entry.MessageTag), append(entryIndexes, index)
		}
	}
	requests := listMergeRequests(entries)
	if len(tagIDs) == 0 {
		return requests, nil
	}
	objects := s.repo.OpenObjects(s.branch.GetState())
	infos, err := objects.Lookup(ctx, tagIDs)
	if err != nil {
		return nil, err
	}
	for tagIndex, byteCount := 0, int64(0); tagIndex < len(tagIDs); tagIndex++ {
		if byteCount += infos[tagIndex].Size; byteCount > maxMessageBytes && tagIndex > 0 {
			tagIDs, requests = tagIDs[:tagIndex], requests[:entryIndexes[tagIndex]]
		}
	}
	return requests, objects.VisitObjects(ctx, tagIDs, object.TypeTag, func(tagIndex int, content []byte) error {
		tag, err := object.ParseTag(objects.GetFormat(), content)
		requests[entryIndexes[tagIndex]].Message = string(tag.Message)
		return err
	})
}
