package repack_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

const commitCount = 121

// pushHistory pushes a history of git in steps of 4 commits.
func pushHistory(t *testing.T, format object.Format, packOptions ...string) (*fixture, gittest.Git) {
	f, git := newFixture(t, format), gittest.InitGit(t, format)
	packtest.ImportHistory(t, git, commitCount)
	f.pushPack(packtest.PackObjects(t, git, fmt.Sprintf("main~%d", commitCount-1), packOptions...))
	for age := commitCount - 1; age > 0; age -= 4 {
		f.pushPack(packtest.PackObjects(t, git, fmt.Sprintf("main~%d..main~%d", age, age-4), packOptions...))
	}
	return f, git
}

func TestGitReadsEveryOutput(t *testing.T) {
	t.Parallel()
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		f, _ := pushHistory(t, format, "--thin")
		inputs := f.packs
		for name, mode := range modes {
			f.packs = inputs
			f.replacePacks(mode, 0)
			require.Equal(t, name == "optimize", odb.IsOptimized(f.packs[0]))
			clone := gittest.InitGit(t, format)
			clone.Run(t, string(f.readLastPack()), "index-pack", "--stdin", "--strict")
			clone.Run(t, "", "update-ref", "refs/heads/main", f.options.Tips[0].String())
			require.Empty(t, clone.Run(t, "", "fsck", "--full"))
		}
	}
}

func TestOptimizedSizeIsCloseToGits(t *testing.T) {
	t.Parallel()
	for _, packOption := range []string{"--thin", "--window=0"} {
		f, git := pushHistory(t, object.SHA1, packOption)
		f.replacePacks(repack.OptimizePacks, 0)
		require.Less(t, float64(len(f.readLastPack())), 1.2*float64(len(packtest.PackObjects(t, git, "main", "--delta-base-offset"))), packOption)
	}
}

func TestOptimizedLayoutServesPartialClonesFromOneRange(t *testing.T) {
	f, git := pushHistory(t, object.SHA1, "--thin")
	entries := f.replacePacks(repack.OptimizePacks, 0)
	var expected, actual []string
	for line := range strings.Lines(git.Run(t, "", "rev-list", "--objects", "--max-count=1", "main") + git.Run(t, "", "rev-parse", "main^")) {
		expected, actual = append(expected, line[:40]), append(actual, entries[len(actual)].ID.String())
	}
	require.ElementsMatch(t, expected, actual)
	require.LessOrEqual(t, slices.Max(measureDepths(t, entries[:len(expected)])), 10)
	var types []string
	for _, entry := range entries {
		types = append(types, entry.Type.String())
	}
	require.Equal(t, []string{"blob", "commit", "tree", "commit", "tree", "blob"}, slices.Compact(types))
}

func TestRefTargetsPrecedeTheTrees(t *testing.T) {
	f, git := pushHistory(t, object.SHA1, "--thin")
	branch, err := object.SHA1.ParseID(strings.TrimSpace(git.Run(t, "", "rev-parse", "main~50")))
	require.NoError(t, err)
	tag := object.EncodeTag(object.Tag{Target: branch, TargetType: object.TypeCommit, Name: []byte("v1")})
	var builder packtest.Builder
	builder.AddObject(object.TypeTag, tag)
	f.pushPack(builder.BuildPack())
	f.options.Tips = append(f.options.Tips, branch)
	entries := f.replacePacks(repack.OptimizePacks, 0)
	firstTree := slices.IndexFunc(entries, func(entry pack.Entry) bool { return entry.Type == object.TypeTree })
	require.Subset(t, listIDs(entries[:firstTree]), append(f.options.Tips, object.SHA1.HashObject(object.TypeTag, tag)))
}

func TestOutputIsIndependentOfConcurrency(t *testing.T) {
	f, _ := pushHistory(t, object.SHA1, "--window=0")
	inputs := f.packs
	var outputs []string
	for _, f.options.Concurrency = range []int{1, 4} {
		f.packs = inputs
		f.replacePacks(repack.OptimizePacks, 0)
		outputs = append(outputs, string(f.readLastPack()))
	}
	require.Len(t, slices.Compact(outputs), 1)
}

func TestPrefixOfALargePackHoldsTheRecentHistory(t *testing.T) {
	t.Parallel()
	f, git := pushHistory(t, object.SHA1, "--thin")
	padding := make([]byte, 5<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
	var builder packtest.Builder
	builder.AddObject(object.TypeBlob, padding)
	f.pushPack(builder.BuildPack())
	entries := f.replacePacks(repack.OptimizePacks, 0)
	summary, err := storedpack.ParseSummary(f.packs[0].Summary)
	require.NoError(t, err)

	var prefix, types []string
	for _, entry := range entries[:summary.Graph.PrefixCount] {
		prefix, types = append(prefix, entry.ID.String()), append(types, entry.Type.String())
	}
	require.Subset(t, prefix, strings.Fields(git.Run(t, "", "rev-list", "--objects", "--no-object-names", "--max-count=20", "main")))
	require.Equal(t, []string{"blob", "commit", "tree"}, slices.Compact(types))
	require.Less(t, summary.Graph.PrefixSize, int64(len(padding)))
	require.LessOrEqual(t, slices.Max(measureDepths(t, entries)), 50)
	require.Less(t, float64(summary.PackSize)-float64(len(padding)), 1.2*float64(len(packtest.PackObjects(t, git, "main", "--delta-base-offset"))))
}
