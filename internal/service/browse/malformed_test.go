package browse_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/repository/revwalk"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/commitbuilder"
)

// malformedHistory has trees that are unsorted, repeat names, and hold .git and modes that git no longer writes.
type malformedHistory struct {
	repotest.Objects
	random         *rand.Rand
	commits, trees []object.ID
}

func generateMalformedHistory(seed uint64) *malformedHistory {
	h := &malformedHistory{random: rand.New(rand.NewPCG(seed, 0))}
	var tree object.ID
	for index := range 12 {
		tree = h.changeTree(tree, 2)
		parents := h.commits[max(0, index-1-h.random.IntN(2)):]
		h.commits, h.trees = append(h.commits, h.AddCommit(index, tree, parents...)), append(h.trees, tree)
	}
	return h
}

func (h *malformedHistory) listEntries(tree object.ID) []object.TreeEntry {
	entries, _ := object.ParseTree(object.SHA1, h.Contents[tree])
	return entries
}

func (h *malformedHistory) changeTree(tree object.ID, depth int) object.ID {
	names := []string{"a", "a.c", "a0", "b", "c", ".git"}
	entries := slices.DeleteFunc(h.listEntries(tree), func(object.TreeEntry) bool { return h.random.IntN(5) == 0 })
	for range 1 + h.random.IntN(2) {
		entry := object.TreeEntry{Name: []byte(names[h.random.IntN(len(names))]), Mode: object.ModeTree}
		if depth == 0 || h.random.IntN(2) == 0 {
			entry.Mode = []object.Mode{object.ModeFile, 0o100664}[h.random.IntN(2)]
			entry.ID = h.AddObject(object.TypeBlob, fmt.Append(nil, h.random.IntN(40)))
		}
		entries = append(entries, entry)
	}
	for index, entry := range entries {
		if entry.Mode == object.ModeTree && (entry.ID.IsZero() || h.random.IntN(2) == 0) {
			entries[index].ID = h.changeTree(entry.ID, depth-1)
		}
	}
	h.random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	return h.AddTree(entries...)
}

// listFiles maps each path below tree to its blob. The first entry of each name counts.
func (h *malformedHistory) listFiles(tree object.ID, prefix string) map[string]object.ID {
	files, isSeen := map[string]object.ID{}, map[string]bool{}
	for _, entry := range h.listEntries(tree) {
		path := prefix + string(entry.Name)
		switch {
		case isSeen[path]:
		case entry.Mode == object.ModeTree:
			maps.Copy(files, h.listFiles(entry.ID, path+"/"))
		default:
			files[path] = entry.ID
		}
		isSeen[path] = true
	}
	return files
}

func (h *malformedHistory) addReachable(reachable map[object.ID]bool, tree object.ID) {
	reachable[tree] = true
	for _, entry := range h.listEntries(tree) {
		if reachable[entry.ID] = true; entry.Mode == object.ModeTree {
			h.addReachable(reachable, entry.ID)
		}
	}
}

// runOnMalformedHistories runs test before and after a repack.
func runOnMalformedHistories(t *testing.T, test func(*testing.T, *malformedHistory, *odb.View)) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			h := generateMalformedHistory(seed)
			test(t, h, h.OpenView(t))
			test(t, h, h.OpenView(t, h.commits[len(h.commits)-1]))
		})
	}
}

// collectPages calls list for one item at a time.
func collectPages[T any](t *testing.T, getPath func(T) string, list func(after string) ([]T, error)) (items []T) {
	for after := ""; ; after = getPath(items[len(items)-1]) {
		page, err := list(after)
		require.NoError(t, err)
		if len(page) == 0 {
			return items
		}
		items = append(items, page...)
		require.Less(t, len(items), 1000, "the pages repeat")
	}
}

func TestChangesOfMalformedTrees(t *testing.T) {
	runOnMalformedHistories(t, func(t *testing.T, h *malformedHistory, objects *odb.View) {
		reader := browse.NewReader(nil, &repostate.State{}, objects)
		for index, newTree := range h.trees[1:] {
			files := h.listFiles(h.trees[index], "")
			listPage := func(after string) ([]revwalk.Change, error) {
				changes, err := reader.ListChanges(t.Context(), browse.Comparison{OldTree: h.trees[index], NewTree: newTree}, after, 1)
				if len(changes) == 0 {
					return nil, err
				}
				return []revwalk.Change{changes[0].Change}, err
			}
			for _, change := range collectPages(t, func(change revwalk.Change) string { return change.Path }, listPage) {
				require.Equal(t, files[change.Path], change.OldID, change.Path)
				require.NotEqual(t, change.OldID, change.NewID, change.Path)
				files[change.Path] = change.NewID
			}
			maps.DeleteFunc(files, func(_ string, id object.ID) bool { return id.IsZero() })
			require.Equal(t, h.listFiles(newTree, ""), files)
		}
	})
}

func TestPathsOfMalformedTrees(t *testing.T) {
	runOnMalformedHistories(t, func(t *testing.T, h *malformedHistory, objects *odb.View) {
		reader := browse.NewReader(nil, &repostate.State{}, objects)
		for _, tree := range h.trees {
			for path, expected := range h.listFiles(tree, "") {
				entry, err := reader.FindEntry(t.Context(), &browse.Commit{Commit: object.Commit{Tree: tree}}, path, object.TypeBlob)
				require.NoError(t, err)
				require.Equal(t, browse.Entry{Path: path, Mode: object.ModeFile, ID: expected}, entry)
			}
			isUnlisted := map[string]bool{}
			for _, entry := range h.listEntries(tree) {
				isUnlisted[string(entry.Name)] = true
			}
			listPage := func(after string) ([]browse.Entry, error) {
				return reader.ListDirectory(t.Context(), browse.Entry{ID: tree}, after, 1)
			}
			for _, entry := range collectPages(t, func(entry browse.Entry) string { return entry.Path }, listPage) {
				require.Contains(t, isUnlisted, entry.Path)
				delete(isUnlisted, entry.Path)
			}
			require.Empty(t, isUnlisted)
		}
	})
}

func TestArchiveOfMalformedTreesOmitsDotGit(t *testing.T) {
	runOnMalformedHistories(t, func(t *testing.T, h *malformedHistory, objects *odb.View) {
		for _, tree := range h.trees {
			archive, err := browse.NewReader(nil, &repostate.State{}, objects).PrepareArchive(t.Context(), &browse.Commit{}, browse.Entry{ID: tree}, "")
			require.NoError(t, err)
			var compressed bytes.Buffer
			require.NoError(t, archive.Write(t.Context(), &compressed))
			inflated, err := gzip.NewReader(&compressed)
			require.NoError(t, err)
			var actual []string
			files := tar.NewReader(inflated)
			for header, err := files.Next(); err == nil; header, err = files.Next() {
				require.NotContains(t, header.Name, ".git")
				if header.Typeflag != tar.TypeXGlobalHeader && header.Typeflag != tar.TypeDir {
					actual = append(actual, header.Name)
				}
			}
			expected := h.listFiles(tree, "")
			maps.DeleteFunc(expected, func(path string, _ object.ID) bool { return strings.Contains(path, ".git") })
			require.Equal(t, slices.Sorted(maps.Keys(expected)), actual)
		}
	})
}

func TestCommitOnMalformedTreesKeepsTheVisibleFiles(t *testing.T) {
	runOnMalformedHistories(t, func(t *testing.T, h *malformedHistory, objects *odb.View) {
		signature := object.Signature{Name: "C", Email: "c@example.com", Time: time.Unix(1, 0)}
		for _, tree := range h.trees {
			request := commitbuilder.Request{BaseTree: tree, Author: signature, Committer: signature, Message: "m"}
			kept := map[string]object.TreeEntry{}
			for _, entry := range slices.Backward(h.listEntries(tree)) {
				kept[string(entry.Name)] = entry
			}
			if _, hasDotGit := kept[".git"]; hasDotGit {
				_, err := commitbuilder.Build(t.Context(), objects, request)
				require.ErrorContains(t, err, "delete it in the same commit")
				request.Changes = []commitbuilder.Change{{Path: ".git", IsDelete: true}}
				delete(kept, ".git")
			}
			result, err := commitbuilder.Build(t.Context(), objects, request)
			require.NoError(t, err)
			require.Equal(t, object.SHA1.HashObject(object.TypeTree, object.EncodeTree(slices.Collect(maps.Values(kept)))), result.Commit.Tree)
		}
	})
}

// Unlike a path, a fetch needs every one of the entries that share a name.
func TestFetchOfMalformedTreesIsComplete(t *testing.T) {
	runOnMalformedHistories(t, func(t *testing.T, h *malformedHistory, objects *odb.View) {
		listReachable := func(commitCount int) map[object.ID]bool {
			reachable := map[object.ID]bool{}
			for index, tree := range h.trees[:commitCount] {
				reachable[h.commits[index]] = true
				h.addReachable(reachable, tree)
			}
			return reachable
		}
		depthFilter, err := revwalk.ParseFilter("tree:9")
		require.NoError(t, err)
		for haveCount := range h.commits {
			for _, filter := range []revwalk.Filter{{}, depthFilter} {
				selection, err := revwalk.NewWalker(objects).SelectObjects(t.Context(), revwalk.Query{
					Wants: revwalk.Roots{Commits: h.commits[len(h.commits)-1:]}, Haves: h.commits[:haveCount], Filter: filter, IsThin: true,
				})
				require.NoError(t, err)
				sent, err := selection.Objects.ListIDs(t.Context())
				require.NoError(t, err)
				received := listReachable(haveCount)
				for _, id := range sent {
					received[id] = true
				}
				require.Equal(t, listReachable(len(h.commits)), received)
			}
		}
	})
}
