package repogen_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/bench/stockgit"
)

func generate(t *testing.T, shapeName string, seed uint64) *repogen.Repository {
	t.Helper()
	shape, err := repogen.GetShape(shapeName)
	require.NoError(t, err)
	shape.ObjectCount, shape.BranchCount = min(shape.ObjectCount, 2000), min(shape.BranchCount, 20)
	shape.FileCount = min(shape.FileCount, 400)
	repository, err := repogen.Generate(shape, seed)
	require.NoError(t, err)
	require.GreaterOrEqual(t, repository.Counts.Full, shape.ObjectCount)
	return repository
}

func writeToDisk(t *testing.T, repository *repogen.Repository) stockgit.Directory {
	t.Helper()
	git, err := stockgit.InitBare(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.NoError(t, git.AddPack(t.Context(), repository.Pack, "--strict"))
	var commands []byte
	for _, ref := range repository.Refs {
		commands = fmt.Appendln(commands, "create", ref.Name, ref.ID)
	}
	_, err = git.RunWithInput(t.Context(), commands, "update-ref", "--stdin")
	require.NoError(t, err)
	return git
}

func countObjects(t *testing.T, git stockgit.Directory, arguments ...string) int {
	t.Helper()
	count, err := git.CountObjects(t.Context(), nil, arguments...)
	require.NoError(t, err)
	return count
}

func TestEveryShapeIsValidAndHasTheStatedCounts(t *testing.T) {
	for _, name := range repogen.GetShapeNames() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repository := generate(t, name, 1)
			git := writeToDisk(t, repository)
			assert.Equal(t, repository.Counts.Full, countObjects(t, git, "--all"))
			assert.Equal(t, repository.Counts.Blobless, countObjects(t, git, "--all", "--filter=blob:none"))
			assert.Equal(t, repository.SnapshotCount, countObjects(t, git, "--max-count=1", "HEAD"))
		})
	}
}

func TestMonorepoHasMergesRenamesAndBinaryChanges(t *testing.T) {
	shape, err := repogen.GetShape("monorepo")
	require.NoError(t, err)
	shape.ObjectCount, shape.FileCount, shape.BranchCount, shape.LargeFileCount = 20_000, 400, 10, 0
	repository, err := repogen.Generate(shape, 1)
	require.NoError(t, err)
	git := stockgit.Directory(t.TempDir())
	require.NoError(t, repository.WriteBare(t.Context(), string(git)))
	_, err = git.Run(t.Context(), "fsck", "--strict")
	require.NoError(t, err)
	assert.Equal(t, repository.Counts.Full, countObjects(t, git, "--all"))
	for _, filter := range []string{"--merges", "--diff-filter=R", "--diff-filter=M -- *.png"} {
		commit, err := git.Run(t.Context(), strings.Fields("log -1 --format=%H "+filter)...)
		require.NoError(t, err)
		assert.NotEmpty(t, commit, filter)
	}
}

func TestDataDependsOnlyOnTheSeed(t *testing.T) {
	first, second, other := generate(t, "small", 1), generate(t, "small", 1), generate(t, "small", 2)
	assert.Equal(t, first.Pack, second.Pack)
	assert.NotEqual(t, first.GetHead().ID, other.GetHead().ID)
}

func TestAgentPushesAreThinPacksWithTheStatedCounts(t *testing.T) {
	generated := generate(t, "small", 1)
	git := writeToDisk(t, generated)
	loaded, err := repogen.Load(t.Context(), string(git))
	require.NoError(t, err)
	assert.ElementsMatch(t, generated.Refs, loaded.Refs)
	assert.Equal(t, generated.Counts, loaded.Counts)
	assert.Equal(t, generated.SnapshotCount, loaded.SnapshotCount)

	for name, repository := range map[string]*repogen.Repository{"generated": generated, "loaded": loaded} {
		agent, version := repository.NewAgent(1, name), repository.GetHeadVersion()
		var push repogen.Push
		for range 5 {
			push, err = agent.CreateCommit(version)
			require.NoError(t, err)
			require.NoError(t, git.AddPack(t.Context(), push.Pack, "--strict"))
			changedPaths, err := git.Run(t.Context(), "diff", "--name-only", version.ID.String(), push.ID.String())
			require.NoError(t, err)
			assert.InDelta(t, 5.5, len(strings.Fields(changedPaths)), 4.5)
			version = push.Version
		}
		assert.Equal(t, version.Counts.Full, countObjects(t, git, version.ID.String(), "^HEAD"))
		assert.Equal(t, version.Counts.Blobless, countObjects(t, git, version.ID.String(), "^HEAD", "--filter=blob:none"))
		_, err = git.RunWithInput(t.Context(), push.Pack, "index-pack", "--stdin")
		assert.ErrorContains(t, err, "unresolved delta")
	}
}

func TestRealisticPushSizesHaveTheStatedPercentiles(t *testing.T) {
	repository := generate(t, "small", 1)
	agent, sizes := repository.NewAgent(1, "agent"), make([]int, 2000)
	agent.HasRealisticSizes = true
	for index := range sizes {
		push, err := agent.CreateCommit(repository.GetHeadVersion())
		require.NoError(t, err)
		sizes[index] = len(push.Pack)
	}
	slices.Sort(sizes)
	assert.InEpsilon(t, 20<<10, sizes[len(sizes)/2], 0.15)
	assert.InEpsilon(t, 3<<20, sizes[len(sizes)*99/100], 0.4)
}

func TestBadInputNamesTheCause(t *testing.T) {
	_, err := repogen.GetShape("round")
	require.ErrorContains(t, err, "expected one of binary, deep")
	_, err = repogen.Load(t.Context(), t.TempDir())
	require.ErrorContains(t, err, "not a git repository")
}

func BenchmarkGenerate(b *testing.B) {
	for _, name := range repogen.GetShapeNames() {
		b.Run(name, func(b *testing.B) {
			shape, err := repogen.GetShape(name)
			require.NoError(b, err)
			for b.Loop() {
				repository, err := repogen.Generate(shape, 1)
				require.NoError(b, err)
				b.ReportMetric(float64(repository.Counts.Full), "objects")
				b.ReportMetric(float64(len(repository.Pack))/1e6, "MB")
			}
		})
	}
}

func BenchmarkCreateCommit(b *testing.B) {
	shape, err := repogen.GetShape("default")
	require.NoError(b, err)
	shape.ObjectCount, shape.BranchCount = 0, 1
	repository, err := repogen.Generate(shape, 1)
	require.NoError(b, err)
	agent, version, packBytes := repository.NewAgent(1, "agent"), repository.GetHeadVersion(), 0
	for b.Loop() {
		push, err := agent.CreateCommit(version)
		require.NoError(b, err)
		version, packBytes = push.Version, packBytes+len(push.Pack)
	}
	b.ReportMetric(float64(packBytes)/float64(b.N), "bytes/push")
	b.ReportMetric(float64(version.Counts.Full)/float64(b.N), "objects/push")
}
