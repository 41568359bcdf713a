package trailer

import (
	"context"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// maxChangesPerObject bounds the stored change lists of a history that keeps
// reverting large trees. Readers compute the lists that are omitted.
const maxChangesPerObject = 16

// The records of commits with more than maxOrdinaryParentCount parents hold at most
// maxOctopusParentCount together. Readers parse the commits whose records are omitted.
const (
	maxOrdinaryParentCount = 8
	maxOctopusParentCount  = 1 << 18
)

// graphBuilder computes the graph of a new pack, which is the first pack of its reader.
type graphBuilder struct {
	reader  *packreader.Reader
	stored  *storedpack.Pack
	entries []pack.Entry
	graph   *storedpack.Graph
	// externals maps the IDs in graph.Externals to their references.
	externals map[object.ID]storedpack.Reference
}

func buildGraph(ctx context.Context, builder *storedpack.Builder, input *GraphInput) (*storedpack.Graph, error) {
	stored, objects := builder.OpenPack(), input.Objects
	if objects == nil {
		cache, err := odb.NewCache(nil, odb.CacheOptions{})
		if err != nil {
			return nil, err
		}
		defer cache.Close()
		objects = cache.OpenView(&repostate.State{}, nil)
	}
	return odb.RetryWithResult(ctx, objects, func(live *packreader.Reader) (*storedpack.Graph, error) {
		graphBuilder := graphBuilder{
			reader: live.PrependPack(stored), stored: stored, entries: builder.GetEntries(), externals: map[object.ID]storedpack.Reference{},
			graph: &storedpack.Graph{
				IsMerge: input.IsMerge, IsSegment: input.IsSegment, Role: input.Role, PrefixCount: input.MinPrefixCount,
				Commits: map[uint32]*storedpack.Commit{}, Bitmaps: map[uint32]*roaring.Bitmap{},
			},
		}
		graphBuilder.reader.Blocks.UsesOnlyMemory = input.UsesOnlyMemory
		return graphBuilder.graph, graphBuilder.addSections(ctx, input)
	})
}

func (b *graphBuilder) addSections(ctx context.Context, input *GraphInput) error {
	var commits []packlist.Location
	for position := range b.entries {
		if b.entries[position].Type == object.TypeCommit {
			commits = append(commits, packlist.Location(position))
		}
	}
	if err := b.addCommits(ctx, commits); err != nil {
		return err
	}
	commits = slices.DeleteFunc(commits, func(position packlist.Location) bool { return b.graph.Commits[position] == nil })
	if err := b.addGenerations(ctx, commits); err != nil {
		return err
	}
	if err := b.addChanges(ctx, commits, input); err != nil {
		return err
	}
	if err := b.addPathIndex(ctx, commits, input); err != nil {
		return err
	}
	if err := b.addBitmaps(ctx, input.Tips); err != nil || len(input.Tips) == 0 {
		return err
	}
	if input.IsHistorical {
		b.graph.Head = object.ID{}
		return nil
	}
	return b.addForwardDeltas(ctx, input)
}

// findPosition searches only the new pack, whose index is in memory.
func (b *graphBuilder) findPosition(id *object.ID) (position uint32, isFound bool) {
	var row storedpack.Row
	position, isFound, _ = b.stored.FindObject(&blockcache.Access{}, id, &row)
	return position, isFound
}

func (b *graphBuilder) isExternal(reference storedpack.Reference) bool {
	return int(reference) >= len(b.entries)
}

func (b *graphBuilder) addReferences(ids []object.ID) []storedpack.Reference {
	references := make([]storedpack.Reference, len(ids))
	for index, id := range ids {
		reference, isFound := b.findPosition(&ids[index])
		if !isFound {
			if reference, isFound = b.externals[id]; !isFound {
				reference = storedpack.Reference(len(b.entries) + len(b.graph.Externals))
				b.externals[id], b.graph.Externals = reference, append(b.graph.Externals, id)
			}
		}
		references[index] = reference
	}
	return references
}

func (b *graphBuilder) addCommits(ctx context.Context, commits []packlist.Location) error {
	remainingParentCount := maxOctopusParentCount
	return b.reader.Blocks.RunBatch(ctx, len(commits), func(access *blockcache.Access, index int) error {
		commit, err := b.reader.Commits.Parse(access, commits[index])
		if err != nil {
			return err
		}
		if parentCount := len(commit.Parents); parentCount > maxOrdinaryParentCount {
			if parentCount > remainingParentCount {
				return nil
			}
			remainingParentCount -= parentCount
		}
		references := b.addReferences(append([]object.ID{commit.Tree}, commit.Parents...))
		b.graph.Commits[commits[index]] = &storedpack.Commit{Tree: references[0], Parents: references[1:], Time: commit.Time}
		return nil
	})
}

func (b *graphBuilder) addGenerations(ctx context.Context, commits []packlist.Location) error {
	generations, err := b.readExternalGenerations(ctx)
	if err != nil {
		return err
	}
	computeGenerations(commits, generations, func(reference storedpack.Reference) ([]storedpack.Reference, bool) {
		if commit := b.graph.Commits[reference]; commit != nil {
			return commit.Parents, true
		}
		return nil, false
	})
	for _, position := range commits {
		b.graph.Commits[position].Generation = generations[position]
	}
	return nil
}

func (b *graphBuilder) addChanges(ctx context.Context, commits []packlist.Location, input *GraphInput) error {
	var mutex sync.Mutex
	remainingCount := maxChangesPerObject * max(len(b.entries), 4096)
	addChangeList := func(position packlist.Location, ids []object.ID) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(ids) <= remainingCount {
			remainingCount -= len(ids)
			references := b.addReferences(ids)
			slices.Sort(references)
			commit := b.graph.Commits[position]
			commit.Changes, commit.HasChanges = slices.Compact(references), true
		}
	}
	var uncompared []packlist.Location
	for _, position := range commits {
		if ids, isKnown := input.KnownChanges[b.entries[position].ID]; isKnown {
			addChangeList(position, ids)
		} else {
			uncompared = append(uncompared, position)
		}
	}
	return reach.ComputeChanges(ctx, b.reader, uncompared, func(index int, changes reach.ChangeList) error {
		if input.MaxChangeCount > 0 && len(changes.IDs) > input.MaxChangeCount {
			return ErrTooManyChanges
		}
		if !changes.IsIncomplete {
			addChangeList(uncompared[index], changes.IDs)
		}
		return nil
	})
}
