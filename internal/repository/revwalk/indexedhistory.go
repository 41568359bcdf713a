package revwalk

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
)

// maxLoadedStopCount limits the commits that an indexedHistory reads in one batch.
const maxLoadedStopCount = 512

// indexedHistory connects the changed-path indexes to the commit graph, for one path.
type indexedHistory struct {
	graph *commitGraph
	path  string
	// search and stops refer to reader.
	reader *packreader.Reader
	search *pathindex.Search
	stops  map[packlist.Location]*Commit
}

// indexEntry is what the indexes know of a commit.
type indexEntry struct {
	isIndexed bool
	// equalParent is the result of pathindex.Search.FindEqualParent.
	equalParent int
	// stop is the first commit, from this one on along first parents, that a walk cannot skip.
	stop *Commit
}

func (h *indexedHistory) lookUpCommit(ctx context.Context, commit *Commit) (indexEntry, error) {
	return odb.RetryWithResult(ctx, h.graph.objects, func(reader *packreader.Reader) (entry indexEntry, _ error) {
		if err := h.openSearch(ctx, reader); err != nil {
			return entry, err
		}
		if commit.location == packlist.NoLocation {
			locations, err := reader.Commits.RequireAll(ctx, []object.ID{commit.ID})
			if err != nil {
				return entry, err
			}
			commit.location = locations[0]
		}
		entry.equalParent, entry.isIndexed = h.search.FindEqualParent(commit.location)
		stops := h.search.ListStops(commit.location, 1)
		if entry.stop = commit; len(stops) == 0 {
			return entry, nil
		}
		var err error
		if h.stops[stops[0]] == nil {
			err = h.loadStopsWithBranches(ctx, h.search.ListStops(commit.location, maxLoadedStopCount))
		}
		entry.stop = h.stops[stops[0]]
		return entry, err
	})
}

func (h *indexedHistory) openSearch(ctx context.Context, reader *packreader.Reader) (err error) {
	if h.graph.setReader(ctx, reader); h.reader == reader {
		return nil
	}
	if h.search, err = pathindex.SearchPath(ctx, reader, h.path); err != nil {
		return err
	}
	h.reader, h.stops = reader, map[packlist.Location]*Commit{}
	_, err = h.loadStops(ctx, h.search.ListLikelyStops(maxLoadedStopCount))
	return err
}

// loadStopsWithBranches also loads the stops on the branches that the commits at locations have merged.
func (h *indexedHistory) loadStopsWithBranches(ctx context.Context, locations []packlist.Location) error {
	mergedTips, err := h.loadStops(ctx, locations)
	if err != nil {
		return err
	}
	starts, err := h.reader.Commits.RequireAll(ctx, getCommitIDs(mergedTips))
	if err != nil {
		return err
	}
	locations = nil
	for _, at := range starts {
		locations = append(locations, h.search.ListStops(at, 2*maxLoadedStopCount/len(starts)+1)...)
	}
	_, err = h.loadStops(ctx, locations)
	return err
}

// loadStops reads the commits at locations and their parents, and returns the second parents.
func (h *indexedHistory) loadStops(ctx context.Context, locations []packlist.Location) (mergedTips []*Commit, _ error) {
	// The walk skips most parents of these commits, so a later batch should not search for them.
	defer func(frontier []*Commit) { h.graph.frontier = frontier }(slices.Clip(h.graph.frontier))
	members := packlist.NewBitmap(slices.DeleteFunc(locations, func(at packlist.Location) bool { return h.stops[at] != nil }))
	locations = members.ToArray()
	records, err := h.reader.Commits.ReadAll(ctx, locations, math.MaxInt)
	if err != nil {
		return nil, err
	}
	ids, err := h.reader.ListIDs(ctx, members)
	if err != nil {
		return nil, err
	}
	var parents []*Commit
	for index, at := range locations {
		stop := h.graph.getOrAddNode(ids[index])
		h.graph.setCommit(stop, records[index])
		stop.location, h.stops[at] = at, stop
		h.reader.Commits.SetLocation(stop.ID, at)
		h.graph.tryReadNode(ctx, stop) // This sets the locations of the parents.
		parents, mergedTips = append(parents, stop.parents...), append(mergedTips, stop.parents[min(1, len(stop.parents)):]...)
	}
	if err := h.graph.readNodes(ctx, parents, 0); err != nil || h.graph.reader == h.reader {
		return mergedTips, err
	}
	h.graph.reader = nil // Its nodes may have locations of both readers.
	return nil, fmt.Errorf("%w: the commit graph has moved to other packs than the search", odb.ErrPackMissing)
}
