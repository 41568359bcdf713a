package browse

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/revwalk"
)

// Entry is a file, symbolic link, directory or submodule.
type Entry struct {
	// Path is relative to the root of the repository.
	Path string
	Mode object.Mode
	ID   object.ID
}

// SplitPath returns the components of text. It ignores repeated, leading and
// trailing slashes, and "." components.
func SplitPath(text string) []string {
	return slices.DeleteFunc(strings.Split(text, "/"), func(name string) bool { return name == "" || name == "." })
}

// FindEntry returns the entry of the given type at entryPath in commit. The empty path is the root.
func (r *Reader) FindEntry(ctx context.Context, commit *Commit, entryPath string, expectedType object.Type) (Entry, error) {
	names := SplitPath(entryPath)
	entries, err := r.findEntries(ctx, []object.ID{commit.Tree}, names)
	if err != nil {
		return Entry{}, err
	}
	entry := entries[0]
	entry.Path = strings.Join(names, "/")
	switch {
	case entry.ID.IsZero():
		return Entry{}, fmt.Errorf("path %.200q %w in commit %s", entry.Path, ErrNotFound, commit.ID)
	case entry.Mode.GetType() != expectedType:
		return Entry{}, fmt.Errorf("%w: path %.200q is a %s, expected a %s", ErrWrongType, entry.Path, entry.Mode.GetType(), expectedType)
	}
	return entry, nil
}

// findEntries follows names from each of roots, with one batch of reads per
// level. An entry has no Path, and is zero if its root lacks the path.
func (r *Reader) findEntries(ctx context.Context, roots []object.ID, names []string) ([]Entry, error) {
	entries := make([]Entry, len(roots))
	for index, root := range roots {
		entries[index] = Entry{Mode: object.ModeTree, ID: root}
	}
	for _, name := range names {
		children := map[object.ID]Entry{}
		for _, entry := range entries {
			if entry.Mode.GetType() == object.TypeTree {
				children[entry.ID] = Entry{}
			}
		}
		trees := slices.Collect(maps.Keys(children))
		err := r.objects.Prefetch(ctx, trees)
		for index := 0; err == nil && index < len(trees); index++ {
			children[trees[index]], err = r.findChild(ctx, trees[index], name)
		}
		if err != nil {
			return nil, err
		}
		for index, entry := range entries {
			entries[index] = Entry{}
			if entry.Mode == object.ModeTree { // The ID of a submodule may equal that of a tree.
				entries[index] = children[entry.ID]
			}
		}
	}
	return entries, nil
}

func (r *Reader) findChild(ctx context.Context, tree object.ID, name string) (Entry, error) {
	content, err := r.objects.ReadDirectory(ctx, tree)
	if err != nil {
		return Entry{}, err
	}
	scanner := object.NewTreeScanner(r.state.Format, content)
	for scanner.Scan() {
		if string(scanner.Entry.Name) == name {
			return Entry{Mode: scanner.Entry.Mode.Normalize(), ID: scanner.Entry.ID}, nil
		}
	}
	return Entry{}, scanner.Err()
}

// ListDirectory returns up to count children of directory in git's order, after the one whose path is after.
func (r *Reader) ListDirectory(ctx context.Context, directory Entry, after string, count int) ([]Entry, error) {
	content, err := r.objects.ReadDirectory(ctx, directory.ID)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	isSkipping, afterName := after != "", path.Base(after)
	scanner := object.NewTreeScanner(r.state.Format, content)
	for len(entries) < count && scanner.Scan() {
		if entry := &scanner.Entry; isSkipping {
			isSkipping = string(entry.Name) != afterName
		} else {
			entries = append(entries, Entry{Path: path.Join(directory.Path, string(entry.Name)), Mode: entry.Mode.Normalize(), ID: entry.ID})
		}
	}
	return entries, scanner.Err()
}

// ListFiles is ListDirectory for everything below directory except directories, sorted by path.
func (r *Reader) ListFiles(ctx context.Context, directory Entry, after string, count int) ([]Entry, error) {
	changes, err := r.ListChanges(ctx, object.ID{}, directory.ID, strings.TrimPrefix(after, directory.Path+"/"), count)
	return listNewEntries(directory, changes), err
}

func listNewEntries(directory Entry, changes []revwalk.Change) []Entry {
	entries := make([]Entry, len(changes))
	for index, change := range changes {
		entries[index] = Entry{Path: path.Join(directory.Path, change.Path), Mode: change.NewMode, ID: change.NewID}
	}
	return entries
}

// ListChanges returns up to count changed paths greater than after, sorted. The zero ID stands for the empty tree.
func (r *Reader) ListChanges(ctx context.Context, oldTree, newTree object.ID, after string, count int) ([]revwalk.Change, error) {
	return revwalk.NewWalker(r.objects).DiffTreesAfter(ctx, oldTree, newTree, after, count)
}

// GetBlobSizes returns the size of each of entries, and 0 for one that is not a blob.
func (r *Reader) GetBlobSizes(ctx context.Context, entries []Entry) ([]int64, error) {
	infos, err := r.objects.Lookup(ctx, listBlobIDs(entries))
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, len(entries))
	for index, entry := range entries {
		if entry.Mode.GetType() == object.TypeBlob {
			sizes[index], infos = infos[0].Size, infos[1:]
		}
	}
	return sizes, nil
}

func listBlobIDs(entries []Entry) []object.ID {
	var ids []object.ID
	for _, entry := range entries {
		if entry.Mode.GetType() == object.TypeBlob {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}
