package object_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

var unusualObjects = map[object.Type][]string{
	object.TypeCommit: {"tree @\n\n", "tree @\nauthor a\ncommitter <> 1 +99999\n\n\x00", "tree @\nparent @\nparent @\n\n"},
	object.TypeTag:    {"object @\ntype commit\ntag v0.99\n\nno tagger"},
	object.TypeTree:   {"", "040000 a\x00#", "100664 a\x00#", "100644 b\x00#100644 a\x00#", "100644 a.c\x00#40000 a\x00#", "100644 A\x00#100644 a\x00#"},
}

var invalidObjects = map[object.Type][]string{
	object.TypeCommit: {
		"", "tree @", "tree @\n", "tree @\nparent @\n", "tree @0\n", "author a\ntree @\n", "tree @\nparent x\n\n", "tree @\nauthor \x00\n\n", "tree @\nauthor a",
		"tree " + strings.Repeat("0", 40) + "\n\n",
	},
	object.TypeTag: {"", "object @\ntag v\n\n", "object @\ntype branch\ntag v\n\n", "object @\ntype blob\n\n"},
	object.TypeTree: {
		"100644 a\x00short", "100644 a", "100644", " a\x00#", "100648 a\x00#", "1100644 a\x00#", "100644 \x00#", "100644 a/b\x00#",
		"100644 a" + strings.Repeat("\x00", 21), "100644 a\x00#100644 a\x00#", "100644 a\x00#100644 a.c\x00#40000 a\x00#",
		"100644 a\x00#100644 b\x00#100644 a\x00#",
	},
}

func TestValidateAcceptsUnusualHistory(t *testing.T) {
	for objectType, contents := range unusualObjects {
		for _, content := range contents {
			require.NoError(t, validateObject(object.SHA1, objectType, expandIDs(content)), "%q", content)
		}
	}
}

func TestValidateRefusesInvalidObjects(t *testing.T) {
	for objectType, contents := range invalidObjects {
		for _, content := range contents {
			require.ErrorIs(t, validateObject(object.SHA1, objectType, expandIDs(content)), object.ErrInvalid, "%q", content)
		}
	}
}

// TestEntryNamesAgreeWithGit compares the verdict on symbolic links with that of git fsck.
func TestEntryNamesAgreeWithGit(t *testing.T) {
	git := gittest.InitGit(t, object.SHA1)
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, nil)
	names := make(map[object.ID]string)
	for _, stem := range []string{
		".", "..", "...", "a", ".git", ".GiT", "git", "git~1", "GIT~1", "git~2", ".g\u200cit", "\ufeff.git", ".g\u2010it", ".gi", ".gitmodules",
		".GITMODULES", ".git\u206amodules", ".gitmodule\u017f", "gitmod~1", "GITMOD~4", "gitmod~5", "gi7eba~9", "gi7e~123", "~1000000", "~0000000", "gi7eb~1x",
	} {
		for _, pattern := range []string{"%s", "%s. .", "%s::$INDEX_ALLOCATION", "a\\%s", "%sx", "x%s", "%s\u200d", "%s\xff"} {
			name := fmt.Sprintf(pattern, stem)
			tree := object.EncodeTree([]object.TreeEntry{{Name: []byte(name), Mode: object.ModeSymlink, ID: object.SHA1.HashObject(object.TypeBlob, nil)}})
			if id := object.SHA1.HashObject(object.TypeTree, tree); names[id] == "" {
				names[id] = name
				builder.AddObject(object.TypeTree, tree)
			}
		}
	}
	git.Run(t, string(builder.BuildPack()), "index-pack", "--stdin")
	_, report, fsckErr := git.TryRun(t, "", "fsck", "--strict")
	require.Error(t, fsckErr)
	for id, name := range names {
		err := object.ValidateEntryName([]byte(name), object.ModeSymlink)
		require.Equal(t, strings.Contains(report, "error in tree "+id.String()), err != nil, "%q", name)
	}
	require.NoError(t, object.ValidateEntryName([]byte(".gitmodules"), object.ModeFile))
	require.Error(t, object.ValidateEntryName([]byte(".git\\config"), object.ModeFile))
}

func TestTruncatedObjectsAreRefusedIfGitCannotParseThem(t *testing.T) {
	for _, format := range formats {
		git := gittest.InitGit(t, format)
		for objectType, templates := range map[object.Type][]string{
			object.TypeCommit: {"tree T\n", "tree T\n\n", "tree T\nparent P\n", "tree T\nparent P\n\n", "tree T\nparent P\nparent P\n", "tree T\nauthor a\n"},
			object.TypeTag: {
				"object T\ntype tag\ntag \n", "object T\ntype tag\ntag a\n", "object T\ntype tag\ntag a\n\n",
				"object T\ntype blob\ntag \n", "object T\ntype commit\ntag \n", "object T\ntype commit\n",
			},
		} {
			for _, template := range templates {
				content := strings.NewReplacer("T", newID(format, 1).String(), "P", newID(format, 2).String()).Replace(template)
				var builder packtest.Builder
				builder.Format = format
				builder.AddObject(objectType, []byte(content))
				_, report, _ := git.TryRun(t, string(builder.BuildPack()), "index-pack", "--stdin", "--check-self-contained-and-connected")
				isRefusedByGit := strings.Contains(report, "invalid "+objectType.String())
				require.Equal(t, isRefusedByGit, validateObject(format, objectType, []byte(content)) != nil, "%q: %s", content, report)
			}
		}
	}
}

// listReferences returns what ValidateAndVisitChanges visits in a tree.
func listReferences(content, base []byte) (references []string, err error) {
	err = object.ValidateAndVisitChanges(object.SHA1, object.TypeTree, content, base, func(id object.ID, expectedType object.Type) error {
		references = append(references, expectedType.String()+" "+id.String())
		return nil
	}, func(object.ID) {})
	return references, err
}

// requireSameVerdict checks that skipping the entries of a valid base hides no error and no reference.
func requireSameVerdict(t require.TestingT, content, base []byte) {
	baseReferences, err := listReferences(base, nil)
	if err != nil {
		return
	}
	expected, expectedErr := listReferences(content, nil)
	changed, err := listReferences(content, base)
	require.Equal(t, expectedErr == nil, err == nil)
	if err == nil {
		require.Subset(t, slices.Concat(changed, baseReferences), expected)
		require.Subset(t, expected, changed)
	}
}

func TestValidateChangesEqualsFullValidation(t *testing.T) {
	entryGenerator := rapid.Custom(func(t *rapid.T) string {
		mode := rapid.SampledFrom([]string{"100644", "40000", "120000", "160000"}).Draw(t, "mode")
		name := rapid.SampledFrom([]string{"a", "a.c", "a0", "b", "c", "d", "e", "f", "g", "h", ".gitmodules"}).Draw(t, "name")
		return mode + " " + name + "\x00" + string(newID(object.SHA1, byte(rapid.IntRange(1, 200).Draw(t, "id"))).Bytes())
	})
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SliceOfNDistinct(entryGenerator, 0, 6, func(entry string) string { return entry[strings.Index(entry, " ") : len(entry)-20] }).Draw(t, "base")
		for range 20 {
			start := rapid.IntRange(0, len(base)).Draw(t, "start")
			end := rapid.IntRange(start, len(base)).Draw(t, "end")
			content := slices.Concat(base[:start], rapid.SliceOfN(entryGenerator, 0, 2).Draw(t, "added"), base[end:])
			requireSameVerdict(t, []byte(strings.Join(content, "")), []byte(strings.Join(base, "")))
		}
	})
}

func TestValidateChangesSkipsUnchangedEntries(t *testing.T) {
	var entries []object.TreeEntry
	for i := range 200 {
		entries = append(entries, object.TreeEntry{Name: fmt.Appendf(nil, "file%03d", i), Mode: object.ModeFile, ID: newID(object.SHA1, byte(i+1))})
	}
	base := object.EncodeTree(entries)
	entries[100].ID = newID(object.SHA1, 0xff)
	changed, err := listReferences(object.EncodeTree(slices.Delete(entries, 20, 30)), base)
	require.NoError(t, err)
	require.Equal(t, []string{"blob " + strings.Repeat("f", 40)}, changed)
}

func FuzzObject(f *testing.F) {
	for _, examples := range []map[object.Type][]string{unusualObjects, invalidObjects} {
		for _, contents := range examples {
			for _, content := range contents {
				f.Add(expandIDs(content), expandIDs("100644 a\x00#100644 a.c\x00#40000 b\x00#"))
			}
		}
	}
	f.Fuzz(func(t *testing.T, content, base []byte) {
		object.ParseSignature(content)
		for objectType := object.TypeCommit; objectType <= object.TypeTag; objectType++ {
			for _, format := range formats {
				if validateObject(format, objectType, content) == nil {
					require.NoError(t, object.VisitReferences(format, objectType, content, func(id object.ID, _ object.Type) error {
						require.False(t, id.IsZero())
						return nil
					}))
				}
			}
		}
		requireSameVerdict(t, content, base)
		if entries, _ := object.ParseTree(object.SHA1, content); validateObject(object.SHA1, object.TypeTree, content) == nil {
			slices.SortFunc(entries, func(a, b object.TreeEntry) int { return bytes.Compare(a.Name, b.Name) })
			require.Len(t, slices.CompactFunc(entries, func(a, b object.TreeEntry) bool { return bytes.Equal(a.Name, b.Name) }), len(entries))
		}
	})
}

func validateObject(format object.Format, objectType object.Type, content []byte) error {
	return validateAndVisit(format, objectType, content, func(object.ID, object.Type) error { return nil })
}

func validateAndVisit(format object.Format, objectType object.Type, content []byte, visit object.ReferenceVisitor) error {
	return object.ValidateAndVisitChanges(format, objectType, content, nil, visit, func(object.ID) {})
}
