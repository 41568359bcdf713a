package uploadpack_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// comparison sends the same random requests to packlog and to git upload-pack.
type comparison struct {
	history         *repotest.History
	repo            *repository.Repository
	service         *uploadpack.Service
	random          *rand.Rand
	clock           repotest.Clock
	gitMinorVersion int
	// actualBytes and expectedBytes total the packs of incremental and shallow fetches.
	actualBytes, expectedBytes int
}

func TestRandomFetchesMatchGit(t *testing.T) {
	const commitCount = 60
	seedCount, requestCount := 9, 30
	if os.Getenv("TEST_LONG") != "" {
		seedCount, requestCount = 18, 100 // Each combination of compaction, clock and format.
	}
	for seed := range seedCount {
		options := repotest.HistoryOptions{
			Seed: uint64(seed), CommitCount: commitCount, Clock: repotest.Clock(seed / 3 % 3), Format: object.Format(seed % 2),
		}
		compactedCount := seed % 3 * commitCount / 2
		t.Run(fmt.Sprintf("seed=%d,compacted=%d", seed, compactedCount), func(t *testing.T) {
			t.Parallel()
			history := repotest.GenerateHistory(t, options)
			compareFetches(t, history, options, repotest.StoreHistory(t, history, compactedCount), requestCount)
		})
	}
}

func compareFetches(t *testing.T, history *repotest.History, options repotest.HistoryOptions, store objstore.Store, requestCount int) {
	history.Env = []string{"GIT_PROTOCOL=version=2", "GIT_CONFIG_PARAMETERS='uploadpack.allowFilter=true' 'pack.threads=1'"}
	history.Run(t, "", "repack", "-adf", "--no-write-bitmap-index")
	c := &comparison{
		history: history, clock: options.Clock, random: rand.New(rand.NewPCG(options.Seed, 1)),
		repo:    repotest.OpenRepository(t, store),
		service: newService(uploadpack.Options{}),
	}
	_, err := fmt.Sscanf(history.Run(t, "", "version"), "git version %d.%d", new(int), &c.gitMinorVersion)
	require.NoError(t, err)
	for range requestCount {
		c.compareFetch(t)
	}
	t.Logf("incremental and shallow packs: %d bytes, git: %d", c.actualBytes, c.expectedBytes)
	assert.LessOrEqual(t, float64(c.actualBytes), 1.2*float64(c.expectedBytes))
}

func (c *comparison) pickCommits(maxCount int) []object.ID {
	ids := make([]object.ID, 1+c.random.IntN(maxCount))
	for i := range ids {
		ids[i] = c.history.Commits[c.random.IntN(len(c.history.Commits))]
	}
	return ids
}

func (c *comparison) pickLine(lines ...string) string {
	if line := lines[c.random.IntN(len(lines))]; line != "" {
		return line + "\n"
	}
	return ""
}

func (c *comparison) pickWants(t *testing.T) string {
	wants := c.pickCommits(3)
	if c.random.IntN(4) == 0 {
		wants = append(wants, c.history.ResolveRevision(t, strings.TrimSpace(c.pickLine("v1", "nested", "tree", "blob", "main^{tree}"))))
	}
	return gittest.FormatLines("want ", wants)
}

func (c *comparison) pickHistoryLimit() string {
	depth, index := 1+c.random.IntN(8), c.random.IntN(len(c.history.Commits)/2)
	lines := []string{"", "", "", "deepen 1", fmt.Sprint("deepen ", depth), "deepen 2147483647"}
	if c.gitMinorVersion >= 56 { // Older versions count from every shallow commit.
		lines = append(lines, fmt.Sprint("deepen-relative\ndeepen ", depth))
	}
	if c.clock == repotest.Monotonic { // Otherwise git's own answer is not exact.
		lines = append(lines, fmt.Sprint("deepen-since ", repotest.StartTime+10*index), fmt.Sprint("deepen-not commits/", index))
	}
	return c.pickLine(lines...)
}

// createClient returns the have and shallow lines of a random clone, and its objects.
// It saves two git processes by cloning from packlog, whose clones compareFetch checks too.
func (c *comparison) createClient(t *testing.T) (lines string, objects map[object.ID]bool) {
	if c.random.IntN(4) == 0 {
		return "", nil
	}
	tips := c.pickCommits(2)
	arguments := gittest.FormatLines("want ", tips) + c.pickLine("", "", "deepen 1", "deepen 4")
	clone, err := sendRequest(t, c.service, c.repo, requestV2, encodeFetch(c.history.Format, arguments+"done\n"))
	require.NoError(t, err)
	lines = gittest.FormatLines("have ", tips)
	for _, line := range clone.lines {
		if strings.HasPrefix(line, "shallow ") {
			lines += line + "\n"
		}
	}
	return lines, c.listObjects(t, clone.pack, nil)
}

func (c *comparison) askGit(t *testing.T, arguments string) (response, error) {
	stdout, _, err := c.history.TryRun(t, encodeFetch(c.history.Format, arguments+"done\n"), "upload-pack", "--stateless-rpc", ".")
	return decodeResponse(t, []byte(stdout)), err
}

// listObjects returns the objects of a pack, whose external delta bases must be in clientObjects.
func (c *comparison) listObjects(t *testing.T, data []byte, clientObjects map[object.ID]bool) map[object.ID]bool {
	state, err := c.repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	snapshot := c.repo.OpenObjects(state)
	readBases := func(ctx context.Context, ids []object.ID, yield func(object.ID, object.Type, []byte) error) error {
		for _, id := range ids {
			if clientObjects[id] {
				objectType, content, err := snapshot.ReadObject(ctx, id)
				require.NoError(t, err)
				require.NoError(t, yield(id, objectType, content))
			}
		}
		return nil
	}
	indexed, err := pack.Index(t.Context(), strings.NewReader(string(data)), pack.IndexOptions{Format: c.history.Format, ReadBases: readBases, Concurrency: 1})
	require.NoError(t, err)
	defer indexed.Spool.Close()
	objects := map[object.ID]bool{}
	for _, entry := range indexed.Entries {
		objects[entry.ID] = true
	}
	return objects
}

// compareFetch requires that a fetch leaves the client with the same objects and shallow commits as one from git.
func (c *comparison) compareFetch(t *testing.T) {
	clientLines, clientObjects := c.createClient(t)
	limit := c.pickHistoryLimit()
	filter := c.pickLine("", "", "", "", "", "", "filter blob:none", "filter blob:limit=1k", "filter tree:0", "filter object:type=commit")
	if clientLines == "" && filter != "" {
		filter = c.pickLine("filter tree:1", "filter tree:3", "filter object:type=blob", "filter combine:object:type=blob+blob:limit=900", strings.TrimSpace(filter))
	}
	arguments := c.pickLine("thin-pack", "thin-pack", "") + c.pickLine("ofs-delta", "ofs-delta", "") + c.pickLine("include-tag", "") +
		c.pickWants(t) + clientLines + limit + filter

	expected, gitErr := c.askGit(t, arguments)
	actual, err := sendRequest(t, c.service, c.repo, requestV2, encodeFetch(c.history.Format, arguments+"done\n"))

	if gitErr != nil {
		require.ErrorIs(t, err, uploadpack.ErrInvalidRequest, arguments)
		return
	}
	require.NoError(t, err, arguments)
	if !strings.Contains(limit, "deepen") && expected.lines[0] == "shallow-info" { // The protocol lets a server omit this empty section.
		require.Equal(t, "0001", expected.lines[1])
		expected.lines = expected.lines[2:]
	}
	slices.Sort(expected.lines) // Git may repeat a shallow line.
	require.ElementsMatch(t, slices.Compact(expected.lines), actual.lines, arguments)
	bases := clientObjects
	if !strings.Contains(arguments, "thin-pack") {
		bases = nil
	}
	getNewObjects := func(data []byte) (ids []string) {
		for id := range c.listObjects(t, data, bases) {
			// Either server may resend a client's object, and with it a tag that points to it.
			if !clientObjects[id] && (clientObjects == nil || !c.isFollowingTag(id, clientObjects)) {
				ids = append(ids, id.String())
			}
		}
		slices.Sort(ids)
		return ids
	}
	require.Equal(t, getNewObjects(expected.pack), getNewObjects(actual.pack), arguments)
	if clientLines+limit != "" {
		c.actualBytes, c.expectedBytes = c.actualBytes+len(actual.pack), c.expectedBytes+len(expected.pack)
	}
}

func (c *comparison) isFollowingTag(id object.ID, clientObjects map[object.ID]bool) bool {
	for ref := range c.repo.Log.NewCursor().State.MustViewRefs().WithPrefix("refs/tags/") {
		if ref.ID == id {
			return clientObjects[ref.Peeled]
		}
	}
	return false
}

func TestAmendedCommitIsSentWithoutItsContent(t *testing.T) {
	t.Parallel()
	for _, isCompacted := range []bool{false, true} {
		history := storeLinearHistory(t, 5)
		if isCompacted {
			repotest.CompactPacks(t, history.repo, history.commits[4])
		}
		amended := history.git.ListIDs(t, "Amended", "-c", "user.name=T", "-c", "user.email=t@example.com", "commit-tree", "-p", "main~2", "main^{tree}")[0]
		repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/heads/amended": amended})

		actual, err := sendRequest(t, newService(uploadpack.Options{}), history.repo, requestV2,
			history.encodeFetch("want "+amended.String()+"|have <5>|have <4>|have <3>"))

		require.NoError(t, err)
		assert.Equal(t, 1, actual.countObjects(t))
	}
}
