package merge_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/service/merge"
)

// ignoredConflictMessage is the one conflict after which git may exit with status 0. Its tree then has markers, or lacks an edit.
const ignoredConflictMessage = "CONFLICT (rename involved in collision)"

// mergeComparison counts how packlog's merges differ from those of "git merge-tree".
type mergeComparison struct {
	git     gittest.Git
	objects func() *odb.View
	// isReferenceGit means that no difference is allowed.
	isReferenceGit bool
	// extraConflictCount counts the merges that only git finds clean.
	mergeCount, gitCleanCount, extraConflictCount atomic.Int64
}

func newMergeComparison(t *testing.T, git gittest.Git) *mergeComparison {
	repo := startNode(t, exportBranches(t, git)(t)).Repositories.Open(testRepository)
	state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	return &mergeComparison{
		git: git, isReferenceGit: isReferenceGit(t), objects: func() *odb.View { return repo.OpenObjects(state) },
	}
}

// isReferenceGit reports whether git has at least the version whose merges packlog reproduces.
func isReferenceGit(t *testing.T) bool {
	var major, minor int
	_, err := fmt.Sscanf(gittest.Git{Directory: t.TempDir()}.Run(t, "", "version"), "git version %d.%d", &major, &minor)
	require.NoError(t, err)
	return slices.Compare([]int{major, minor}, []int{2, 56}) >= 0
}

func requireReferenceGit(t *testing.T) {
	if !isReferenceGit(t) {
		t.Skip("requires git 2.56 or later")
	}
}

// compareMerge requires a clean result to be git's, and returns the conflict otherwise.
func (c *mergeComparison) compareMerge(t *testing.T, ours, theirs object.ID) merge.Conflict {
	hadFailed := t.Failed()
	tree, conflict, err := merge.MergeCommits(t.Context(), c.objects(), ours, theirs)
	require.NoError(t, err)
	arguments := []string{"merge-tree", "--write-tree", ours.String(), theirs.String()}
	if c.isReferenceGit {
		arguments = slices.Insert(arguments, 0, "--attr-source="+ours.String())
	}
	output, _, gitErr := c.git.TryRun(t, "", arguments...)
	c.mergeCount.Add(1)
	if gitErr == nil {
		c.gitCleanCount.Add(1)
	}
	if !tree.IsZero() {
		assert.Equal(t, tree.String()+"\n", output, "merge of %s and %s", ours, theirs)
	} else if gitErr == nil && !strings.Contains(c.git.Run(t, "", slices.Insert(arguments, len(arguments)-2, "--messages")...), ignoredConflictMessage) {
		c.extraConflictCount.Add(1)
		assert.False(t, c.isReferenceGit, "git merges %s and %s, got the conflict %+v", ours, theirs, conflict)
	}
	if t.Failed() && !hadFailed {
		t.Log(c.git.Run(t, "", "log", "--raw", "--diff-merges=first-parent", "--format=%s", ours.String(), theirs.String()), output)
	}
	return conflict
}

func (c *mergeComparison) compareBranches(t *testing.T, prefix string) merge.Conflict {
	ids := c.git.ListIDs(t, "", "rev-parse", prefix+"/ours", prefix+"/theirs")
	return c.compareMerge(t, ids[0], ids[1])
}

func (c *mergeComparison) checkExtraConflicts(t *testing.T, maxShare float64) {
	gitCleanCount, extraConflictCount := c.gitCleanCount.Load(), c.extraConflictCount.Load()
	t.Logf("%d merges, %d clean in git, of which %d conflict", c.mergeCount.Load(), gitCleanCount, extraConflictCount)
	assert.Less(t, float64(extraConflictCount), maxShare*float64(gitCleanCount))
}

func (w *historyWriter) addMerge(prefix string, base, ours, theirs files) {
	w.addCommit(prefix+"/base", base)
	w.addCommit(prefix+"/ours", ours, prefix+"/base")
	w.addCommit(prefix+"/theirs", theirs, prefix+"/base")
}

func TestEachKindOfMergeAgreesWithGit(t *testing.T) {
	const text, firstChanged, lastChanged = "1\n2\n3\n4\n5\n", "x\n2\n3\n4\n5\n", "1\n2\n3\n4\ny\n"
	tests := map[string]struct {
		base, ours, theirs files
		expectedConflicts  string
	}{
		"lines":                          {files{"d/a": text}, files{"d/a": firstChanged}, files{"d/a": lastChanged}, ""},
		"mode-and-content":               {files{"a": text}, files{"a": "100755:" + text}, files{"a": lastChanged}, ""},
		"everything-deleted":             {files{"d/a": "a", "d/b": "b"}, files{"d/a": "a"}, files{"d/b": "b"}, ""},
		"same-rename":                    {files{"a": text, "b": "b"}, files{"c": text, "b": "x"}, files{"c": text, "b": "b"}, ""},
		"same-rename-and-deletion":       {files{"a": text, "b": "b"}, files{"c": text, "b": "b"}, files{"c": text}, ""},
		"file-becomes-directory":         {files{"a": "a", "b": "b"}, files{"a/c": "c", "b": "b"}, files{"a": "a", "b": "x"}, ""},
		"renamed-and-changed":            {files{"a": text}, files{"b": firstChanged}, files{"a": lastChanged}, ""},
		"changed-in-a-renamed-directory": {files{"d/a": text}, files{"e/a": text}, files{"d/a": lastChanged}, ""},
		"same-line":                      {files{"a": "a"}, files{"a": "x"}, files{"a": "y"}, "a"},
		"added-twice":                    {files{}, files{"d/a": "x"}, files{"d/a": "y"}, "d/a"},
		"changed-and-deleted":            {files{"d/a": "a"}, files{}, files{"d/a": "y"}, "d/a"},
		"file-and-directory":             {files{}, files{"a": "x"}, files{"a/b": "y"}, "a"},
		"symbolic-link":                  {files{"a": text}, files{"a": "120000:" + firstChanged}, files{"a": lastChanged}, "a"},
		"binary":                         {files{"a": text + "\x00"}, files{"a": firstChanged + "\x00"}, files{"a": text + "\x00y"}, "a"},
		"renamed-and-deleted":            {files{"d/a": text, "d/b": "b"}, files{"c": text, "d/b": "b"}, files{"d/b": "b"}, "d/a"},
		"renamed-twice":                  {files{"a": text}, files{"b": text}, files{"c": text}, "a"},
		"into-a-renamed-directory":       {files{"d/a": text}, files{"e/a": text}, files{"d/a": text, "d/b": "b"}, "d/b"},
	}
	var history historyWriter
	for name, test := range tests {
		history.addMerge(name, test.base, test.ours, test.theirs)
	}
	history.addCommit("criss-cross/ours", files{"d/a": "X\n2\n3\n4\ny\n"}, "lines/ours", "lines/theirs")
	history.addCommit("criss-cross/theirs", files{"d/a": "x\n2\n3\n4\nY\n"}, "lines/theirs", "lines/ours")
	history.addCommit("unrelated/ours", files{"a": "a"})
	history.addCommit("unrelated/theirs", files{"b": "b"})
	comparison := newMergeComparison(t, history.createRepository(t))
	for name, test := range tests {
		assert.Equal(t, test.expectedConflicts, strings.Join(comparison.compareBranches(t, name).Paths, " "), name)
	}
	assert.Zero(t, comparison.compareBranches(t, "criss-cross"))
	assert.Equal(t, "the histories are unrelated", comparison.compareBranches(t, "unrelated").Reason)
	assert.Zero(t, comparison.extraConflictCount.Load())
}

// drawLines draws from few distinct lines, so that most diffs are ambiguous.
func drawLines(random *rand.Rand, count int) (lines []string) {
	for range count {
		lines = append(lines, fmt.Sprintln(random.IntN(1+random.IntN(12))))
	}
	return lines
}

func drawChanges(random *rand.Rand, base files) files {
	changed := maps.Clone(base)
	for range 1 + random.IntN(4) {
		paths := slices.Sorted(maps.Keys(changed))
		path, newPath := paths[random.IntN(len(paths))], fmt.Sprintf("%c/%c", 'd'+random.IntN(3), 'a'+random.IntN(3))
		switch content, action := changed[path], random.IntN(16); {
		case action == 0 && len(changed) > 1:
			delete(changed, path)
		case action == 1:
			delete(changed, path)
			changed[newPath] = content
		case action == 2:
			changed[newPath] = content
		default:
			lines := slices.Collect(strings.Lines(content))
			start := random.IntN(len(lines))
			lines = slices.Replace(lines, start, min(start+random.IntN(3), len(lines)), drawLines(random, random.IntN(4))...)
			changed[path] = strings.Join(lines, "")
		}
	}
	return changed
}

func TestRandomMergesAgreeWithGit(t *testing.T) {
	t.Parallel()
	mergeCount := 300
	if os.Getenv("TEST_LONG") != "" {
		mergeCount = 2000
	}
	var history historyWriter
	for seed := range mergeCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		base := files{"d/a": strings.Join(drawLines(random, 30), ""), "e/b": strings.Join(drawLines(random, 30), "")}
		history.addMerge(strconv.Itoa(seed), base, drawChanges(random, base), drawChanges(random, base))
	}
	comparison := newMergeComparison(t, history.createRepository(t))
	t.Run("seed", func(t *testing.T) {
		for seed := range mergeCount {
			t.Run(strconv.Itoa(seed), func(t *testing.T) {
				t.Parallel()
				comparison.compareBranches(t, strconv.Itoa(seed))
			})
		}
	})
	comparison.checkExtraConflicts(t, 0.35) // A quarter of these merges have a rename.
}

func TestRealMergesAgreeWithGit(t *testing.T) {
	directories := filepath.SplitList(os.Getenv("TEST_MERGE_REPOSITORIES"))
	if len(directories) == 0 {
		t.Skip("set TEST_MERGE_REPOSITORIES to local repositories, separated by colons, to repeat the last 3,000 merges of each")
	}
	for _, directory := range directories {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			git := gittest.Git{Directory: t.TempDir()}
			git.Run(t, "", "clone", "--bare", "--shared", "--single-branch", directory, ".")
			comparison := newMergeComparison(t, git)
			for _, id := range git.ListIDs(t, "", "rev-list", "--min-parents=2", "--max-parents=2", "--max-count=3000", "HEAD") {
				parents := git.ListIDs(t, "", "rev-parse", id.String()+"^@")
				comparison.compareMerge(t, parents[0], parents[1])
			}
			comparison.checkExtraConflicts(t, 0.05)
		})
	}
}
