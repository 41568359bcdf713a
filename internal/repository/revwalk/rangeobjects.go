package revwalk

import (
	"context"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// The limits of a range whose objects are searched in the packs of its commits first: see journal/client-objects.md.
const (
	// MaxRecentCommitCount applies if none of the commits is in the largest segments.
	MaxRecentCommitCount = 2048
	// MaxSegmentCommitCount applies otherwise.
	MaxSegmentCommitCount = 16
	// maxCommitPackCount does not apply among many merged packs, of which a search in their order would read more.
	maxCommitPackCount = 64
)

// openRangeObjects returns the view in which to find the trees and blobs of history, also after an error.
// The pack of a push also holds the client's versions, as the bases of its deltas.
func (s objectSelector) openRangeObjects(ctx context.Context, query *Query, history *missingHistory) (*odb.View, error) {
	commitCount, reader := len(history.commits), s.objects.GetReader()
	if query.OpenCommitPacks == nil || len(history.clientCommits) == 0 || commitCount > MaxRecentCommitCount {
		return s.objects, nil
	}
	ids := append(getCommitIDs(slices.Concat(history.commits, history.clientCommits)), s.listHaveTips(query)...)
	slices.Reverse(ids[:commitCount]) // An object is a delta in the push that added it, and whole in a later one that it completed.
	locations, err := reader.Commits.RequireAll(ctx, ids)
	if err != nil {
		return s.objects, err
	}
	var packs []*repostate.Pack
	recentOrdinals := reader.Packs.ListRecentPacks()
	for index, at := range locations {
		ordinal, _ := reader.Packs.SplitLocation(at)
		pack, isMissing := reader.Packs.GetPack(ordinal), index < commitCount
		switch isOld := odb.IsOptimized(pack) && !slices.Contains(recentOrdinals, ordinal); {
		case pack.Condemned || len(packs) > maxCommitPackCount && !reader.Packs.HasManyMergedPacks() || isOld && isMissing && commitCount > MaxSegmentCommitCount:
			return s.objects, nil
		case !slices.Contains(packs, pack) && (isMissing || !isOld):
			packs = append(packs, pack)
		}
	}
	return query.OpenCommitPacks(packs), nil
}

func (s objectSelector) usesCommitPacks() bool { return s.objects != s.graph.objects }

// listHaveTips returns the examined haves that are not the parents of others.
func (s objectSelector) listHaveTips(query *Query) []object.ID {
	return s.RemoveKnownParents(slices.Clone(query.listExaminedHaves()))
}

func (q *Query) listExaminedHaves() []object.ID { return q.Haves[:min(len(q.Haves), maxExaminedHaves)] }
