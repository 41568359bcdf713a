package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltrane/packlog/internal/maintenance/backup/transfer"
	"github.com/veltrane/packlog/internal/process/parallel"
	"github.com/veltrane/packlog/internal/repository/odb/memcache"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

const (
	// maxCachedAncestorBytes bounds the ancestors in memory, each of whose files and pins counts as ancestorItemSize.
	maxCachedAncestorBytes = 64 << 20
	ancestorItemSize       = 256
)

// Locator finds repositories and their files in one snapshot. It is safe for concurrent use.
type Locator struct {
	archive Archive
	index   *Index
	// ancestors is a cache, since many forks share a source.
	ancestors *memcache.Cache[reponame.Name, *Ancestor]
}

// Ancestor is what the forks of a name need of its captured state.
type Ancestor struct {
	// State has only the slot, the pins and the sources.
	State *repostate.State
	blobs map[string]BlobRef
}

func newAncestor(repo Repository) *Ancestor {
	metadata := repostate.Metadata{Slot: repo.State.Slot, Pins: repo.State.Pins, Sources: repo.State.Sources}
	ancestor := &Ancestor{State: &repostate.State{Metadata: metadata}, blobs: make(map[string]BlobRef)}
	for _, file := range repo.Manifest.Files {
		ancestor.blobs[file.Key] = file.Blob
	}
	return ancestor
}

// NewLocator returns a Locator for the snapshot of index.
func (a Archive) NewLocator(index *Index) *Locator {
	return &Locator{a, index, memcache.New(memcache.Options[reponame.Name, *Ancestor]{MaxBytes: maxCachedAncestorBytes, IdleTimeout: time.Minute})}
}

// ReadEntry returns the entry of name, which has only its Name if the snapshot lacks that log.
func (l *Locator) ReadEntry(ctx context.Context, name reponame.Name) (Entry, error) {
	entries, err := l.archive.ReadShard(ctx, l.index.Shards[l.index.FindShard(name)])
	entry := entries[name]
	entry.Name = name
	return entry, err
}

// LoadRepository returns the captured state of name.
func (l *Locator) LoadRepository(ctx context.Context, name reponame.Name) (Repository, error) {
	entry, err := l.ReadEntry(ctx, name)
	if err != nil {
		return Repository{}, err
	}
	return l.archive.LoadRepository(ctx, entry)
}

// LoadAncestor returns the source of a fork. If the backup has lost only its state, that is empty, and its files remain.
func (l *Locator) LoadAncestor(ctx context.Context, name reponame.Name) (*Ancestor, error) {
	if cached, isCached := l.ancestors.Get(name); isCached {
		return cached, nil
	}
	entry, err := l.ReadEntry(ctx, name)
	if err != nil {
		return nil, err
	}
	directory := l.archive.OpenRepository(name)
	var repo Repository
	if repo.Manifest, err = directory.ReadManifest(ctx, entry); err != nil {
		return nil, err
	}
	if repo.State, err = repo.Manifest.LoadState(ctx, directory); transfer.IsLost(err) {
		repo.State = new(repostate.State)
	} else if err != nil {
		return nil, err
	}
	ancestor := newAncestor(repo)
	l.ancestors.Set(name, ancestor, int64(ancestorItemSize*(1+len(ancestor.blobs)+len(repo.State.Pins))))
	return ancestor, nil
}

// LocateFiles returns the blobs of the files of repo with fileKeys. It searches its manifest, and then those of the ancestors,
// nearest first. If the snapshot lacks a file, it returns the others with an error for which transfer.IsLost holds.
func (l *Locator) LocateFiles(ctx context.Context, repo Repository, fileKeys []string) (map[string]transfer.Object, error) {
	blobs, missingKeys := make(map[string]transfer.Object), slices.Clone(fileKeys)
	var loss error
	ancestor := newAncestor(repo)
	for names, position := []reponame.Name{repo.Entry.Name}, 0; position < len(names) && len(missingKeys) > 0; position++ {
		if position > 0 {
			var err error
			if ancestor, err = l.LoadAncestor(ctx, names[position]); transfer.IsLost(err) {
				loss = cmp.Or(loss, err)
				continue
			} else if err != nil {
				return nil, err
			}
		}
		directory := l.archive.OpenRepository(names[position])
		missingKeys = slices.DeleteFunc(missingKeys, func(key string) bool {
			blob := ancestor.blobs[key]
			if !blob.IsZero() {
				blobs[key] = directory.GetObject(blob)
			}
			return !blob.IsZero()
		})
		for _, source := range ancestor.State.Sources {
			if !slices.Contains(names, source.Name) {
				names = append(names, source.Name)
			}
		}
	}
	if len(missingKeys) == 0 {
		return blobs, nil
	}
	return blobs, cmp.Or(loss, fmt.Errorf("the repository is %w: the snapshot lacks %s", repostate.ErrDamaged, missingKeys[0]))
}

// CheckCompleteness fails unless the snapshot refers to a blob for each live or pinned file of repo that is in use, or has a Problem for it.
func (l *Locator) CheckCompleteness(ctx context.Context, repo Repository) error {
	if repo.Entry.Problem != "" {
		return nil
	}
	fileKeys, err := l.listProtectedKeys(ctx, repo)
	if err != nil {
		return err
	}
	blobs, loss := l.LocateFiles(ctx, repo, fileKeys)
	if !transfer.IsLost(loss) {
		return loss
	}
	missingKeys := slices.DeleteFunc(fileKeys, func(key string) bool { return blobs[key].Key != "" })
	unusedKeys, err := l.ListUnusedKeys(ctx, repo, missingKeys)
	if err != nil || len(unusedKeys) == len(missingKeys) {
		return err
	}
	return loss
}

// ReportDependents adds a problem for each descendant of the repository of entry that has inherited one of lostKeys, files of
// its manifest, and has no copy. It skips a repository whose own backup is damaged, for which the caller reports that.
func (l *Locator) ReportDependents(ctx context.Context, entry Entry, lostKeys []string, problems *ProblemList) error {
	if len(lostKeys) == 0 {
		return nil
	}
	owner, err := l.archive.LoadRepository(ctx, entry)
	if err != nil {
		return ignoreLoss(err)
	}
	isVisited := map[reponame.Name]bool{entry.Name: true}
	for states := []*repostate.State{owner.State}; len(states) > 0; states = states[1:] {
		holders := make(map[reponame.Name]bool)
		for _, pin := range states[0].Pins {
			if pin.Holder != "" && !isVisited[pin.Holder] {
				holders[pin.Holder], isVisited[pin.Holder] = true, true
			}
		}
		reportHolder := func(ctx context.Context, name reponame.Name) (*repostate.State, error) {
			if problems.isFull() {
				return nil, nil
			}
			holder, key, err := l.findUncopiedKey(ctx, name, lostKeys)
			if key == "" {
				return nil, ignoreLoss(err)
			}
			problems.Add(name, fmt.Sprintf("it has inherited %s, which the backup of %s lacks", key, entry.Name))
			return holder.State, nil
		}
		dependents, err := parallel.Map(ctx, parallel.NewPool(MaxConcurrentShards), slices.Collect(maps.Keys(holders)), reportHolder)
		if err != nil {
			return err
		}
		states = append(states, slices.DeleteFunc(dependents, func(state *repostate.State) bool { return state == nil })...)
	}
	return nil
}

// findUncopiedKey returns one of fileKeys that name protects and its manifest omits, or "".
func (l *Locator) findUncopiedKey(ctx context.Context, name reponame.Name, fileKeys []string) (Repository, string, error) {
	repo, err := l.LoadRepository(ctx, name)
	if err != nil {
		return repo, "", err
	}
	protectedKeys, err := l.listProtectedKeys(ctx, repo)
	blobs := newAncestor(repo).blobs
	for _, key := range fileKeys {
		_, isProtected := slices.BinarySearch(protectedKeys, key)
		if _, isInManifest := blobs[key]; isProtected && !isInManifest {
			return repo, key, nil
		}
	}
	return repo, "", err
}

func ignoreLoss(err error) error {
	if transfer.IsLost(err) {
		return nil
	}
	return err
}
