package layouts

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
)

const maxClientCount = 4

// clientPair is a clone of packlog and a clone of C git, which run the same commands.
type clientPair struct {
	actual, expected gittest.Git
	filter           string
	// mayDiffer is set once a shallow commit has been unreachable. packlog may have pruned it, while the reference keeps it.
	mayDiffer bool
}

func listSortedFields(text string) []string { return slices.Sorted(strings.FieldsSeq(text)) }

func listShallowCommits(git gittest.Git) []string {
	content, _ := os.ReadFile(filepath.Join(git.Directory, "shallow")) // A complete clone has none.
	return listSortedFields(string(content))
}

// runInPair runs a command in which the remote is "remote:", and compares the clones.
func (s *schedule) runInPair(pair *clientPair, command string) {
	arguments := strings.Fields(command)
	s.t.Log(filepath.Base(pair.actual.Directory), arguments)
	s.setRemote(pair)
	if shallow := listShallowCommits(pair.actual); len(shallow) > 0 && len(s.history.listFields(slices.Concat([]string{"rev-list"}, shallow, []string{"--not", "--all"})...)) > 0 {
		pair.mayDiffer = true
	}
	_, expectedOutput, expectedErr := pair.expected.TryRun(s.t, "", arguments...)
	_, actualOutput, err := pair.actual.TryRun(s.t, "", arguments...)
	// docs/guarantees.md lets a fetch of an unreachable commit fail cleanly beside a collection with zero periods.
	if pair.mayDiffer && slices.Contains(arguments, "--unshallow") && strings.Contains(actualOutput, "was pruned during the fetch") {
		pair.actual.Run(s.t, "", "fsck", "--connectivity-only", "--no-dangling")
		_, actualOutput, err = pair.actual.TryRun(s.t, "", arguments...)
	}
	if expectedErr != nil {
		s.t.Log("C git failed:", expectedOutput)
		s.clients = slices.DeleteFunc(s.clients, func(other *clientPair) bool { return other == pair })
		return
	}
	require.NoError(s.t, err, actualOutput)
	require.Equal(s.t, pair.expected.Run(s.t, "", "for-each-ref"), pair.actual.Run(s.t, "", "for-each-ref"))
	listObjects := func(git gittest.Git) []string {
		if pair.filter != "" {
			return listSortedFields(git.Run(s.t, "", "rev-list", "--all", "--missing=print"))
		}
		return listSortedFields(git.Run(s.t, "", "rev-list", "--all", "--objects", "--no-object-names"))
	}
	if !pair.mayDiffer {
		require.Equal(s.t, listShallowCommits(pair.expected), listShallowCommits(pair.actual))
		require.Equal(s.t, listObjects(pair.expected), listObjects(pair.actual))
	}
	pair.actual.Run(s.t, "", "fsck", "--connectivity-only", "--no-dangling")
}

func (s *schedule) setRemote(pair *clientPair) {
	for git, url := range map[*gittest.Git]string{&pair.actual: s.getURL(), &pair.expected: s.history.url} {
		git.Env = append(slices.Clip(s.history.Env), "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url."+url+".insteadOf", "GIT_CONFIG_VALUE_0=remote:")
	}
}

func (s *schedule) pickHistoryLimit() string {
	limits := []string{"", "", "--depth=1", "--depth=1", fmt.Sprint("--depth=", 2+s.random.IntN(30))}
	if !s.history.hasClockSkew { // Otherwise git's own answer is not exact.
		limits = append(limits, fmt.Sprint("--shallow-since=", startTime+10*s.random.IntN(s.history.commitCount)),
			"--shallow-exclude="+pickElement(s.random, s.history.listBranches()...))
	}
	return pickElement(s.random, limits...)
}

func (s *schedule) cloneWithOptions(filter, options string) {
	pair := &clientPair{actual: gittest.Git{Directory: s.t.TempDir()}, expected: gittest.Git{Directory: s.t.TempDir()}, filter: filter}
	s.clients = append(s.clients[max(len(s.clients)-maxClientCount+1, 0):], pair)
	s.runInPair(pair, fmt.Sprintln("clone --bare --template=", filter, options, "remote: ."))
}

func (s *schedule) cloneRepository() {
	filter := pickElement(s.random, "", "", "", "--filter=blob:none", "--filter=tree:0", "--filter=blob:limit=1k", "--filter=tree:2")
	branch := pickElement(s.random, "", "--no-single-branch", "--single-branch --branch="+pickElement(s.random, s.history.listBranches()...))
	s.cloneWithOptions(filter, fmt.Sprintln(pickElement(s.random, "", "", "-c protocol.version=0"), s.pickHistoryLimit(), branch))
}

// cloneFromStore clones often enough for a clone pack to be written, unless one suits already.
func (s *schedule) cloneFromStore() {
	for _, key := range maintenancetest.ListKeys(s.t, s.store, keys.GetDerivedKey(s.name, keys.ClonePack, "")) {
		if file, _ := keys.ParseCloneKey(key); file.Type == keys.CloneClaim || file.Type == keys.CloneCheck {
			require.NoError(s.t, s.store.Delete(s.t.Context(), key))
		}
	}
	filter, depth := pickElement(s.random, "", "--filter=blob:none"), pickElement(s.random, "", "--depth=1", "--depth=3")
	for range 3 {
		s.cloneWithOptions(filter, fmt.Sprintln("-c fetch.uriProtocols=http", depth, pickElement(s.random, "", "-c fetch.fsckObjects=true"),
			pickElement(s.random, "--single-branch", "--no-single-branch")))
	}
}

func (s *schedule) fetchInClients() {
	for _, pair := range slices.Clone(s.clients) {
		limit := pickElement(s.random, "", "", "", s.pickHistoryLimit())
		if len(listShallowCommits(pair.actual)) > 0 {
			limit = pickElement(s.random, limit, limit, "--depth=1", "--unshallow", s.deepenOption)
		}
		refspec := pickElement(s.random, "+refs/heads/*:refs/heads/*", "+HEAD:refs/heads/fetched")
		s.runInPair(pair, fmt.Sprintln("fetch --force --prune --update-head-ok", limit, pickElement(s.random, "--no-tags", "--no-tags", "--tags"), "origin", refspec))
	}
}

// checkOutInClient makes a partial clone fetch the objects of the default branch lazily.
func (s *schedule) checkOutInClient() {
	if pair := s.fetchDefaultBranch(); pair != nil {
		pair.actual.Run(s.t, "", "--work-tree="+s.t.TempDir(), "checkout", "fetched", "--", ".", ":!small")
	}
}

func (s *schedule) fetchDefaultBranch() *clientPair {
	if len(s.clients) == 0 {
		return nil
	}
	pair := pickElement(s.random, s.clients...)
	if s.runInPair(pair, "fetch --no-tags origin +HEAD:refs/heads/fetched"); !slices.Contains(s.clients, pair) {
		return nil
	}
	return pair
}

// pushFromShallowClone pushes on a base that the default branch has left, with or without a ".have" line for it.
func (s *schedule) pushFromShallowClone() {
	client := gittest.Git{Directory: s.t.TempDir(), Env: s.history.Env}
	client.Run(s.t, "", "clone", "--bare", "--template=", "--depth=3", s.getURL(), ".")
	base := pickElement(s.random, strings.Fields(client.Run(s.t, "", "rev-list", "HEAD"))...)
	s.history.addCommits(s.history.getDefaultBranch(), pickElement(s.random, base, "HEAD"), 2)
	s.pushRefs()
	branch := fmt.Sprint("refs/heads/topic", s.random.IntN(4))
	client.Run(s.t, s.history.formatCommitHeader(branch, base)+s.history.formatChange(nil), "fast-import", "--quiet", "--force")
	for _, url := range []string{s.history.Directory, s.getURL()} {
		client.Run(s.t, "", "push", "--force", url, branch)
	}
	if branch != "refs/heads/"+s.history.getDefaultBranch() && s.random.IntN(2) == 0 { // No object of this push is new.
		client.Run(s.t, "", "push", "--delete", s.getURL(), branch)
		client.Run(s.t, "", "push", s.getURL(), branch)
	}
}
