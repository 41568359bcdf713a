package browse

import (
	"context"
	"fmt"
	"path"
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

func (e *Entry) isBlob() bool { return e.Mode.GetType() == object.TypeBlob }

// CleanPath returns text without repeated, leading and trailing slashes, and without "." components.
func CleanPath(text string) string {
	var cleaned strings.Builder
	cleaned.Grow(len(text))
	for name := range strings.SplitSeq(text, "/") {
		if name == "" || name == "." {
			continue
		}
		if cleaned.Len() > 0 {
			cleaned.WriteByte('/')
		}
		cleaned.WriteString(name)
	}
	return cleaned.String()
}

// SplitPath returns the components of CleanPath(text). They need up to 8 bytes for each of text, so its length must be limited.
func SplitPath(text string) []string {
	return strings.FieldsFunc(CleanPath(text), func(character rune) bool { return character == '/' })
}

// FindEntry returns the entry of the given type at entryPath in commit. The empty path is the root.
func (r *Reader) FindEntry(ctx context.Context, commit *Commit, entryPath string, expectedType object.Type) (Entry, error) {
	entry, err := r.findPath(ctx, commit.Tree, entryPath)
	switch {
	case err != nil:
		return Entry{}, err
	case entry.Mode == 0:
		return Entry{}, fmt.Errorf("path %.200q %w in commit %s", entry.Path, ErrNotFound, commit.ID)
	case entry.Mode.GetType() != expectedType:
		return Entry{}, fmt.Errorf("%w: path %.200q is a %s, expected a %s", ErrWrongType, entry.Path, entry.Mode.GetType(), expectedType)
	}
	return entry, nil
}

// findPath returns the entry at entryPath in tree, which may be zero. An absent entry has only its Path.
func (r *Reader) findPath(ctx context.Context, tree object.ID, entryPath string) (entry Entry, err error) {
	if !tree.IsZero() {
		entry = Entry{Mode: object.ModeTree, ID: tree}
	}
	entryPath = CleanPath(entryPath)
	for rest := entryPath; err == nil && rest != "" && entry.Mode != 0; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		err = r.descendEntries(ctx, []*Entry{&entry}, name)
	}
	entry.Path = entryPath
	return entry, err
}

// descendEntries replaces each of entries with its child called name, in one batch
// of reads. A result has no Path, and is zero if there is no such child.
func (r *Reader) descendEntries(ctx context.Context, entries []*Entry, name string) error {
	var trees []object.ID
	indexes := make(map[object.ID]int, len(entries)/2)
	for _, entry := range entries {
		if _, isListed := indexes[entry.ID]; !isListed && entry.Mode == object.ModeTree {
			indexes[entry.ID], trees = len(trees), append(trees, entry.ID)
		}
	}
	children := make([]Entry, len(trees))
	err := r.reserveForObjects(ctx, func(ctx context.Context) error {
		return r.objects.VisitObjects(ctx, trees, object.TypeTree, func(index int, content []byte) error {
			if child := object.FindTreeEntry(r.state.Format, content, name); child.Name != nil {
				children[index] = Entry{Mode: child.Mode.Canonicalize(), ID: child.ID}
			}
			return nil
		})
	})
	for _, entry := range entries {
		if entry.Mode == object.ModeTree {
			*entry = children[indexes[entry.ID]]
		} else {
			*entry = Entry{}
		}
	}
	return err
}

// ListDirectory returns up to count children of directory in git's order, after the one whose path is after.
func (r *Reader) ListDirectory(ctx context.Context, directory Entry, after string, count int) ([]Entry, error) {
	var content []byte
	err := r.reserveForObjects(ctx, func(ctx context.Context) (err error) {
		content, err = r.objects.ReadDirectory(ctx, directory.ID)
		return err
	})
	if err != nil {
		return nil, err
	}
	var entries []Entry
	var pathBytes, reservedBytes int64
	isSkipping, afterName := after != "", path.Base(after)
	scanner := object.NewTreeScanner(r.state.Format, content)
	for len(entries) < count && scanner.Scan() {
		if entry := &scanner.Entry; isSkipping {
			isSkipping = string(entry.Name) != afterName
		} else {
			if len(entry.Name) > revwalk.MaxPathLength {
				return nil, revwalk.ErrPathTooLong
			}
			if pathBytes += int64(len(directory.Path) + len(entry.Name)); pathBytes > reservedBytes {
				reservedBytes = 2 * pathBytes
				if err := r.reserveIfLarge(reservedBytes); err != nil {
					return nil, err
				}
			}
			entries = append(entries, Entry{Path: path.Join(directory.Path, string(entry.Name)), Mode: entry.Mode.Canonicalize(), ID: entry.ID})
		}
	}
	return entries, scanner.Err()
}

// ListFiles is ListDirectory for everything below directory except directories, sorted by path.
func (r *Reader) ListFiles(ctx context.Context, directory Entry, after string, count int) ([]Entry, error) {
	changes, err := r.listChangesAfter(ctx, object.ID{}, directory.ID, strings.TrimPrefix(directory.Path+"/", "/"), after, count)
	return listNewEntries(changes), err
}

func listNewEntries(changes []revwalk.Change) []Entry {
	entries := make([]Entry, len(changes))
	for index, change := range changes {
		entries[index] = Entry{Path: change.Path, Mode: change.NewMode, ID: change.NewID}
	}
	return entries
}

// GetBlobSizes returns the size of each of entries, and 0 for one that is not a blob.
func (r *Reader) GetBlobSizes(ctx context.Context, entries []Entry) ([]int64, error) {
	infos, err := r.objects.Lookup(ctx, listBlobIDs(entries))
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, len(entries))
	for index, entry := range entries {
		if entry.isBlob() {
			sizes[index], infos = infos[0].Size, infos[1:]
		}
	}
	return sizes, nil
}

func listBlobIDs(entries []Entry) []object.ID {
	ids := make([]object.ID, 0, len(entries))
	for _, entry := range entries {
		if entry.isBlob() {
			ids = append(ids, entry.ID)
		}
	}
	return ids
}
