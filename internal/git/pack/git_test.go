package pack_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
)

// requireGitAgrees has git index data, and compares its listing with entries.
func requireGitAgrees(t *testing.T, format object.Format, data []byte, entries []pack.Entry) {
	t.Helper()
	git := gittest.InitGit(t, format)
	git.Run(t, string(data), "index-pack", "--stdin")
	var actual []string
	for _, entry := range entries {
		baseID := format.FormatID(object.ID{})
		if baseIndex, isDelta := pack.FindEntry(entries, entry.BaseOffset); isDelta {
			baseID = entries[baseIndex].ID.String()
		}
		actual = append(actual, fmt.Sprintf("%s %s %d %d %s\n", entry.ID, entry.Type, entry.Size, entry.Length, baseID))
	}
	slices.Sort(actual)
	expected := git.Run(t, "", "cat-file", "--batch-all-objects",
		"--batch-check=%(objectname) %(objecttype) %(objectsize) %(objectsize:disk) %(deltabase)")
	require.Equal(t, expected, strings.Join(actual, ""))
}

func TestIndexAgreesWithGit(t *testing.T) {
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		git := gittest.InitGit(t, format)
		packtest.ImportHistory(t, git, 60)
		for _, deltaOption := range []string{"--delta-base-offset", "--no-delta-base-offset"} {
			data := packtest.PackObjects(t, git, "main", deltaOption)
			var visitCount atomic.Int64
			validate := func(parsed pack.ParsedObject) error {
				visitCount.Add(1)
				if format.HashObject(parsed.Type, parsed.Content) != parsed.ID {
					return fmt.Errorf("visitor received other content than that of %s", parsed.ID)
				}
				return object.VisitReferences(format, parsed.Type, parsed.Content, func(object.ID, object.Type) error { return nil })
			}
			completed, entries, err := indexBytes(data, pack.IndexOptions{Format: format, NewVisitor: func() pack.ObjectVisitor { return validate }})
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, completed))
			requireGitAgrees(t, format, completed, entries)
			require.Len(t, slices.DeleteFunc(entries, func(entry pack.Entry) bool { return entry.Type == object.TypeBlob }), int(visitCount.Load()))
		}
	}
}

func TestGitReadsCompletedThinPack(t *testing.T) {
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		git := gittest.InitGit(t, format)
		packtest.ImportHistory(t, git, 60)
		data := packtest.PackObjects(t, git, "main~20..main", "--thin", "--delta-base-offset")
		completed, entries, err := indexBytes(data, pack.IndexOptions{Format: format, ReadBases: packtest.NewBaseReader(t, git)})
		require.NoError(t, err)
		require.Greater(t, len(completed), len(data))
		requireGitAgrees(t, format, completed, entries)
	}
}

func TestGitAppliesCreatedDeltas(t *testing.T) {
	var builder packtest.Builder
	addChain(&builder, generateVersions(20, 150_000))
	completed, entries, err := indexBytes(builder.BuildPack(), pack.IndexOptions{})
	require.NoError(t, err)
	requireGitAgrees(t, object.SHA1, completed, entries)
}
