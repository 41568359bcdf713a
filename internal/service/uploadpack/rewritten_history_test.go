package uploadpack_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// generateFiles returns the commands that add 40 files in 4 directories.
func (f *sizeFixture) generateFiles() (changes string) {
	for index := range 40 {
		changes += formatFile(fmt.Sprintf("directory-%d/file-%d", index%4, index), f.generateText(50))
	}
	return changes
}

// copyCommits returns the tip of a new history with the trees of revisions, and another author.
func (f *sizeFixture) copyCommits(revisions ...string) (tip object.ID) {
	for _, revision := range revisions {
		arguments := []string{"-c", "user.name=T", "-c", "user.email=t@example.com", "commit-tree", revision + "^{tree}"}
		if !tip.IsZero() {
			arguments = append(arguments, "-p", tip.String())
		}
		tip = f.git.ListIDs(f.t, "Copy", arguments...)[0]
	}
	return tip
}

// countFetchedObjects sends the arguments of a fetch to a cold instance.
func (f *sizeFixture) countFetchedObjects(arguments string) int {
	answer, err := sendRequest(f.t, newService(uploadpack.Options{}), repotest.OpenRepository(f.t, f.store), requestV2, encodeFetch(object.SHA1, arguments+"done\n"))
	require.NoError(f.t, err)
	return answer.countObjects(f.t)
}

func TestFetchOfAHistoryWithANewRootOmitsTheFilesOfTheClient(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("isCompacted=", isCompacted), func(t *testing.T) {
			f := newSizeFixture(t)
			have := f.pushCommit("refs/heads/main", f.addCommits(nil, f.generateFiles(), formatFile("note", "1"), formatFile("note", "2")))
			if isCompacted {
				repotest.CompactPacks(t, f.repo, have)
			}
			haveLines := gittest.FormatLines("have ", f.git.ListIDs(t, "", "rev-list", "main"))
			squashed, rewritten := f.copyCommits("main"), f.copyCommits("main~2", "main~1", "main")
			f.addCommits([]object.ID{have}, formatFile("directory-0/file-0", "deployed"))
			deployed := f.copyCommits("main")

			// The deployment has a new commit, root tree, directory and file.
			for tip, expectedCount := range map[object.ID]int{squashed: 1, rewritten: 3, deployed: 4} {
				f.pushCommit("refs/heads/"+tip.String(), tip)
				assert.Equal(t, expectedCount, f.countFetchedObjects(fmt.Sprintf("want %s\nthin-pack\n%s", tip, haveLines)))
			}
		})
	}
}

func TestFetchOmitsHavesOfEveryType(t *testing.T) {
	f := newSizeFixture(t)
	f.addCommits(nil, f.generateFiles())
	f.git.Run(t, "", "-c", "user.name=T", "-c", "user.email=t@example.com", "tag", "--message=First", "first", "main")
	f.pushCommit("refs/tags/first", f.git.ResolveRevision(t, "first"))
	tip := f.pushCommit("refs/heads/main", f.addCommits([]object.ID{f.git.ResolveRevision(t, "main")}, formatFile("directory-0/file-0", "edited")))

	// The history has 50 objects, and the tip 46. A directory has 11.
	for revisions, expectedCounts := range map[string][2]int{
		"first": {4, 4}, "first^{tree}": {5, 4}, "first:directory-1": {39, 35}, "first:directory-1/file-1 first:directory-2": {38, 34},
	} {
		haveLines := gittest.FormatLines("have ", f.git.ListIDs(t, "", append([]string{"rev-parse"}, strings.Fields(revisions)...)...))
		for index, limit := range []string{"", "deepen 1\n"} {
			assert.Equal(t, expectedCounts[index], f.countFetchedObjects(fmt.Sprintf("want %s\nthin-pack\n%s%s", tip, limit, haveLines)), "%s %s", revisions, limit)
		}
	}
}

func TestFetchSendsSimilarFilesAtNewPathsAsDeltas(t *testing.T) {
	for name, test := range map[string]struct {
		pathFormat string
		// repackedIndexes holds the pushes after which the uploads become a segment.
		repackedIndexes []int
	}{
		"new directories":     {"checkpoints/%d/transcript.jsonl", nil},
		"numbered names":      {"sessions/run-%04x.jsonl", nil},
		"segment and uploads": {"checkpoints/%d/transcript.jsonl", []int{3}},
		"several segments":    {"checkpoints/%d/transcript.jsonl", []int{0, 3, 6, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSizeFixture(t)
			have := f.pushCommit("refs/heads/main", f.addCommits(nil, f.generateFiles()))
			repotest.CompactPacks(t, f.repo, have)
			tip, transcript := have, f.generateText(10000)
			for index := range 10 { // Together they exceed the bytes that a fetch encodes on speculation.
				transcript += f.generateText(50)
				tip = f.pushCommit(fmt.Sprint("refs/heads/checkpoint-", index), f.addCommits([]object.ID{tip}, formatFile(fmt.Sprintf(test.pathFormat, index), transcript)))
				if slices.Contains(test.repackedIndexes, index) {
					repotest.OptimizePacksExcept(t, f.repo, tip, odb.IsOptimized)
				}
			}

			f.requireSmallFetch(tip, have, false)
		})
	}
}
