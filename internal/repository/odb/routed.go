package odb

import (
	"context"
	"errors"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/packlist"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// LookupCommits is Lookup, except that it may report an old object as absent unless it is a commit or a tag.
func (s *View) LookupCommits(ctx context.Context, ids []object.ID) ([]Info, error) {
	return RetryWithResult(ctx, s, func(reader *packreader.Reader) ([]Info, error) {
		infos := make([]Info, len(ids))
		return infos, reader.Locator.ForCommits().VisitAnyCopies(ctx, ids, func(_ *blockcache.Access, index int, at packlist.Location, row *storedpack.Row) error {
			infos[index] = NewInfo(reader.Packs, at, row)
			return nil
		})
	})
}

// LocateOldCommits searches ids in the routing index alone. The later lookups of those that it finds then read no other index.
// It does the same for likelyIDs, as far as the recent runs have them.
func (s *View) LocateOldCommits(ctx context.Context, ids, likelyIDs []object.ID) (isFound []bool, _ error) {
	return RetryWithResult(ctx, s, func(reader *packreader.Reader) ([]bool, error) {
		return reader.Locator.LocateOldCommits(ctx, ids, likelyIDs)
	})
}

// ReadCommitsOfOnePack is ReadCommits for one commit, and for the ancestors that its pack holds.
func (s *View) ReadCommitsOfOnePack(ctx context.Context, id object.ID, ancestorCount int) ([]Commit, error) {
	return RetryWithResult(ctx, s, func(reader *packreader.Reader) ([]Commit, error) {
		chains, err := reader.Commits.ReadChains(ctx, []object.ID{id}, packreader.ChainLimits{MaxAncestorCount: ancestorCount, Excluded: roaring.New(), StaysInPack: true})
		return slices.Concat(chains...), err
	})
}

// RetryOnSamePacks is Retry for an operation whose result must hold for the current packs. It
// repeats operation only if that needs packs without locations, and returns the error of a deleted or damaged pack.
func (s *View) RetryOnSamePacks(ctx context.Context, operation func() error) error {
	for {
		used := s.current.Load()
		err := operation()
		if _, isDetached := errors.AsType[*packlist.DetachedError](err); !isDetached {
			return err
		}
		if err := s.ReplaceReader(ctx, used, err); err != nil {
			return err
		}
	}
}

// VisitIDs calls visit for the objects of a pack by position. It fails with ErrPackMissing if the pack has been deleted.
func (s *View) VisitIDs(ctx context.Context, listed *repostate.Pack, visit func(*object.ID, object.Type)) error {
	reader, members := s.cache.newReader(packlist.New(s.GetFormat(), []*repostate.Pack{listed})), roaring.New()
	members.AddRange(0, uint64(listed.ObjectCount))
	var id object.ID
	return reader.VisitRows(ctx, members, func(_ packlist.Location, row *storedpack.Row) error {
		id = row.GetID()
		visit(&id, row.Type)
		return nil
	})
}

// NewBlockReader returns a reader of files that are no packs, which reads nothing ahead.
func (s *View) NewBlockReader() *blockcache.Reader { return s.cache.blocks.NewReader(nil) }
