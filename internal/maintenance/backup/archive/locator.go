package archive

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// Locator finds repositories and their files in one snapshot. It is safe for concurrent use.
type Locator struct {
	archive Archive
	index   *Index
	// entries caches each Entry by its name, since many forks share a source.
	entries sync.Map
}

// NewLocator returns a Locator for the snapshot of index.
func (a Archive) NewLocator(index *Index) *Locator { return &Locator{archive: a, index: index} }

// ReadEntry returns the entry of name, or the zero Entry.
func (l *Locator) ReadEntry(ctx context.Context, name reponame.Name) (Entry, error) {
	if cached, found := l.entries.Load(name); found {
		return cached.(Entry), nil
	}
	entries, err := l.archive.ReadShard(ctx, l.index.Shards[l.index.FindShard(name)])
	if err == nil {
		l.entries.Store(name, entries[name])
	}
	return entries[name], err
}

// LocateFiles returns the blob of each live pack and Git LFS object of the repository name,
// by its key in the source. It searches manifest, and then those of the ancestors, nearest first.
func (l *Locator) LocateFiles(
	ctx context.Context, name reponame.Name, manifest *Manifest, state *repostate.State,
) (map[string]transfer.Object, error) {
	blobs, isMissing := make(map[string]transfer.Object), repostate.NewKeySet(state.Packs)
	for largeObject := range state.LargeObjects.All() {
		isMissing[largeObject.LFSPrefix+largeObject.OID] = true
	}
	for names, position := []reponame.Name{name}, 0; ; {
		for _, file := range manifest.Files {
			if isMissing[file.Key] && !file.Blob.IsZero() {
				blobs[file.Key] = l.archive.OpenRepository(names[position]).GetObject(file.Blob)
				delete(isMissing, file.Key)
			}
		}
		for _, source := range state.Sources {
			if !slices.Contains(names, source.Name) {
				names = append(names, source.Name)
			}
		}
		if position++; len(isMissing) == 0 || position == len(names) {
			return blobs, describeMissingFile(isMissing)
		}
		entry, err := l.ReadEntry(ctx, names[position])
		if err != nil {
			return nil, err
		}
		if manifest, state, err = l.archive.OpenRepository(names[position]).LoadRepository(ctx, entry); err != nil {
			return nil, err
		}
	}
}

func describeMissingFile(isMissing map[string]bool) error {
	for key := range isMissing {
		return fmt.Errorf("the repository is %w: the snapshot lacks %s", repostate.ErrDamaged, key)
	}
	return nil
}
