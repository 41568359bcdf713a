package merge

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// A search for merge bases reads every commit that the ref has gained since the source forked from it, each from the pack of its own
// push. So each batch records which commits the last batches have added, and the next reads only its sources. See journal/merge-builders.md.
const (
	commitKeySize = 4
	// maxRecentBytes and maxRecentAge bound the updates that one batch records.
	maxRecentBytes = 24 << 10
	maxRecentAge   = 10 * time.Minute
	// maxSourceCommitCount bounds the commits that findForkPoint reads for one source.
	maxSourceCommitCount = 256
)

type commitKey [commitKeySize]byte

// recentHistory finds merge bases from the last updates of a ref. It is safe for concurrent use.
type recentHistory struct {
	objects *odb.View
	// tip reaches the Old of each of updates. Each other commit that it reaches is in isAdded, or an ancestor of the first Old.
	tip object.ID
	// updates are consecutive, oldest first.
	updates    []repostate.RecentUpdate
	indexByOld map[object.ID]int
	isAdded    map[commitKey]bool

	mutex sync.Mutex
	// forkPoints has nil for a source that needs the full search.
	forkPoints  map[object.ID]*forkPoint
	commitCount int
}

// forkPoint describes a source whose only merge base with recentHistory.tip is base.
type forkPoint struct {
	base object.ID
	// commits holds those of the source that the tip does not reach.
	commits map[object.ID]bool
}

func newRecentHistory(objects *odb.View, tip object.ID, updates []repostate.RecentUpdate) *recentHistory {
	history := &recentHistory{
		objects: objects, tip: tip, updates: updates,
		indexByOld: map[object.ID]int{}, isAdded: map[commitKey]bool{}, forkPoints: map[object.ID]*forkPoint{},
	}
	for index, update := range updates {
		history.indexByOld[update.Old] = index
		for keys := update.AddedKeys; len(keys) >= commitKeySize; keys = keys[commitKeySize:] {
			history.isAdded[commitKey(keys)] = true
		}
	}
	return history
}

// readRecentUpdates returns the updates that the last push to the target's ref has recorded, and then an empty one from the ref's value.
// It ignores an unreadable slot, since the updates only save reads.
func (t *target) readRecentUpdates(ctx context.Context) []repostate.RecentUpdate {
	isLastUpdate := func(update repostate.RefUpdate) bool { return update.Name == t.refName && update.New == t.ref.ID }
	now := t.clock.ReadTime()
	var updates []repostate.RecentUpdate
	if t.ref.Slot > t.state.Floor && now.Sub(t.ref.UpdatedAt.ToTime()) < maxRecentAge {
		for record, err := range t.repo.Log.History.ReadCachedRecords(ctx, t.ref.Slot, t.ref.Slot) {
			for index := 0; err == nil && index < len(record.Decisions); index++ {
				operation := record.Decisions[index].Operation
				if record.Decisions[index].Verdict.IsAccepted() && operation.Merges != nil && operation.Push != nil && slices.ContainsFunc(operation.Push.Updates, isLastUpdate) {
					updates = operation.Merges.RecentUpdates
				}
			}
		}
	}
	return append(slices.Clip(updates), repostate.RecentUpdate{Old: t.ref.ID, BuiltAt: repostate.NewTimestamp(now)})
}

// findForkPoint returns nil unless each path from source leads to the Old of an update without passing a commit of isAdded.
// The commits on those paths descend from the first Old, so the tip reaches none of them.
func (h *recentHistory) findForkPoint(ctx context.Context, source object.ID) (found *forkPoint, err error) {
	h.mutex.Lock()
	found, isKnown := h.forkPoints[source]
	h.mutex.Unlock()
	if isKnown || len(h.isAdded) == 0 {
		return found, nil
	}
	if found, err = h.walkSource(ctx, source); err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.forkPoints[source] = found; found != nil {
		h.commitCount += len(found.commits)
	}
	return found, nil
}

// walkSource reads no more commits than the updates have added. The full search reads those for a source that forked before them.
func (h *recentHistory) walkSource(ctx context.Context, source object.ID) (*forkPoint, error) {
	baseIndex, isVisited := -1, map[object.ID]bool{}
	var commits []object.ID
	for parents := []object.ID{source}; ; {
		levelStart := len(commits)
		for _, id := range parents {
			switch index, wasTip := h.indexByOld[id]; {
			case wasTip:
				baseIndex = max(baseIndex, index)
			case isVisited[id]:
			case h.isAdded[commitKey(id.Bytes())] || len(commits) == min(len(h.isAdded), maxSourceCommitCount):
				return nil, nil
			default:
				isVisited[id], commits = true, append(commits, id)
			}
		}
		if levelStart == len(commits) {
			return &forkPoint{base: h.updates[baseIndex].Old, commits: isVisited}, nil
		}
		chains, err := h.objects.ReadCommits(ctx, commits[levelStart:], 0)
		if parents = nil; err != nil {
			return nil, err
		}
		for _, chain := range chains {
			if len(chain[0].Parents) == 0 {
				return nil, nil
			}
			parents = append(parents, chain[0].Parents...)
		}
	}
}

func (h *recentHistory) countCommits() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.commitCount
}

// findMergeBases is revwalk.Walker.FindMergeBases.
func (m *commitMerger) findMergeBases(ctx context.Context, ours revwalk.CommitChain, theirs object.ID) ([]object.ID, error) {
	if ours.Base != m.recent.tip {
		return m.walker.FindMergeBases(ctx, ours, theirs)
	}
	found, err := m.recent.findForkPoint(ctx, theirs)
	if err != nil {
		return nil, err
	} else if found != nil {
		added, err := m.listAddedCommits(ctx, ours)
		if err != nil || !slices.ContainsFunc(added, func(id object.ID) bool { return found.commits[id] }) {
			return []object.ID{found.base}, err
		}
	}
	return m.walker.FindMergeBases(ctx, ours, theirs)
}

// listAddedCommits returns the stored commits that chain reaches and m.recent.tip does not, and possibly others.
func (m *commitMerger) listAddedCommits(ctx context.Context, chain revwalk.CommitChain) (added []object.ID, _ error) {
	var otherIDs []object.ID
	for _, id := range chain.ListStoredIDs() {
		switch found, err := m.recent.findForkPoint(ctx, id); {
		case err != nil:
			return nil, err
		case found != nil:
			added = slices.AppendSeq(added, maps.Keys(found.commits))
		case id != m.recent.tip:
			otherIDs = append(otherIDs, id)
		}
	}
	if len(otherIDs) == 0 {
		return added, nil
	}
	otherCommits, err := m.walker.ListUnmergedCommits(ctx, m.recent.tip, otherIDs)
	return append(added, otherCommits...), err
}

// listRecentUpdates returns the newest updates within the limits, of which the last is the batch itself.
func (b *batch) listRecentUpdates(ctx context.Context) ([]repostate.RecentUpdate, error) {
	added, err := b.listAddedCommits(ctx, b.head.chain)
	if err != nil {
		return nil, err
	}
	updates := slices.Clone(b.recent.updates)
	own := &updates[len(updates)-1]
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(append(added, b.newCommitIDs...)), object.ID.Compare)) {
		own.AddedKeys = append(own.AddedKeys, id.Bytes()[:commitKeySize]...)
	}
	byteCount := 0
	for index, update := range slices.Backward(updates) {
		byteCount += len(update.Old.Bytes()) + len(update.AddedKeys)
		if byteCount > maxRecentBytes || own.BuiltAt.ToTime().Sub(update.BuiltAt.ToTime()) > maxRecentAge {
			return updates[index+1:], nil
		}
	}
	return updates, nil
}
