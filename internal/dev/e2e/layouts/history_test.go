package layouts

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/cgi"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/repository/odb/pathindex"
	"github.com/veltrane/packlog/internal/repository/odb/reach"
)

const startTime = 1_700_000_000

// history is the reference repository, which C git serves.
type history struct {
	gittest.Git
	t            *testing.T
	random       *rand.Rand
	hasClockSkew bool
	commitCount  int
	url          string
}

func startHistory(t *testing.T, random *rand.Rand, hasClockSkew bool) *history {
	h := &history{Git: gittest.InitGit(t, pickElement(random, object.SHA1, object.SHA1, object.SHA256)), t: t, random: random, hasClockSkew: hasClockSkew}
	h.Env = []string{
		"GIT_COMMITTER_NAME=C", "GIT_COMMITTER_EMAIL=c@example.com", fmt.Sprint("GIT_COMMITTER_DATE=", startTime, " +0000"),
		"GIT_CONFIG_PARAMETERS='uploadpack.allowFilter=true' 'uploadpack.allowAnySHA1InWant=true' 'gc.auto=0' 'maintenance.auto=false'",
	}
	path, err := exec.LookPath("git")
	require.NoError(t, err)
	server := httptest.NewServer(&cgi.Handler{
		Path: path, Args: []string{"http-backend"}, Stderr: io.Discard,
		Env: append([]string{"GIT_PROJECT_ROOT=" + h.Directory, "GIT_HTTP_EXPORT_ALL=1", "GIT_CONFIG_NOSYSTEM=1"}, h.Env...),
	})
	t.Cleanup(server.Close)
	h.url = server.URL
	return h
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (h *history) listFields(arguments ...string) []string {
	return strings.Fields(h.Run(h.t, "", arguments...))
}

func (h *history) getDefaultBranch() string {
	return h.listFields("symbolic-ref", "--short", "HEAD")[0]
}

func (h *history) listBranches() []string {
	return h.listFields("for-each-ref", "--format=%(refname:short)", "refs/heads")
}

// listCommits returns the commits of all branches, children first.
func (h *history) listCommits() []string {
	return h.listFields("rev-list", "--date-order", "--branches")
}

func (h *history) findReachableObjects() map[string]bool {
	isReachable := map[string]bool{}
	for _, id := range h.listFields("rev-list", "--all", "--objects", "--no-object-names") {
		isReachable[id] = true
	}
	return isReachable
}

// pickCommit prefers the first of commits.
func (h *history) pickCommit(commits []string) string {
	return commits[h.random.IntN(min(len(commits), pickElement(h.random, 4, 30, len(commits))))]
}

// pickPath returns one of few paths, so that files and directories replace each other, and sort around the slash.
func (h *history) pickPath() string {
	directory := pickElement(h.random, "a", "a/b", "a/b/c", "a.b", "d", "d/e", "d/e/b")
	if h.random.IntN(12) == 0 {
		return directory
	}
	return pickElement(h.random, directory+"/", directory+"/", directory+"/", "") + pickElement(h.random, "file0", "file1", "file2", "b.c", "b0")
}

// formatContent returns a version of one of few files, so that contents recur and have deltas.
func (h *history) formatContent() string {
	var content strings.Builder
	family, version := h.random.IntN(8), h.random.IntN(pickElement(h.random, 2, 1000))
	for line := range 10 * family {
		fmt.Fprintf(&content, "line %d of file %d: %x\n", line, family, uint64(line+family<<8)*0x9e3779b97f4a7c15)
		if line == version%10 {
			fmt.Fprintln(&content, "version", version)
		}
	}
	return content.String()
}

func formatFile(mode, path, content string) string {
	return fmt.Sprintf("M %s inline %s\ndata %d\n%s\n", mode, path, len(content), content)
}

// formatChange returns a file command of git fast-import. It may copy one of trees to a path.
func (h *history) formatChange(trees []string) string {
	switch choice, path := h.random.IntN(24), h.pickPath(); {
	case choice < 2:
		return "D " + path + "\n"
	case choice == 2:
		return fmt.Sprintf("M 160000 %0*x %s\n", 2*h.Format.Size(), 1+h.random.IntN(3), path)
	case choice == 4:
		return formatFile("644", ".gitmodules", fmt.Sprintf("[submodule %q]\npath = %[1]s\nurl = ../module\n", path))
	case choice == 3 && len(trees) > 0:
		return fmt.Sprintf("M 040000 %s %s\n", pickElement(h.random, trees...), pickElement(h.random, "a", "d", "d/e", "copy"))
	default:
		return formatFile(pickElement(h.random, "644", "644", "644", "755"), path, h.formatContent())
	}
}

func (h *history) formatCommitHeader(refName string, parents ...string) string {
	h.commitCount++
	commitTime := startTime + 10*h.commitCount
	if h.hasClockSkew {
		commitTime += pickElement(h.random, 0, 0, 0, 0, -203, 305, -100_007)
	}
	header := fmt.Sprintf("commit %s\nmark :%d\ncommitter C <c@example.com> %d +0000\ndata 0\n", refName, h.commitCount, commitTime)
	if len(parents) > 0 {
		header += "from " + strings.Join(parents, "\nmerge ") + "\n"
	}
	return header
}

func (h *history) importStream(stream string) {
	h.Run(h.t, stream, "fast-import", "--quiet", "--force")
}

// addCommits sets branch to the last of count new commits, with merges, octopus merges, empty commits and reverts. An empty base starts a new history.
func (h *history) addCommits(branch, base string, count int) {
	var stream strings.Builder
	var trees, parents []string
	commits := h.listCommits()
	if len(commits) > 0 {
		for line := range strings.Lines(h.Run(h.t, "", "ls-tree", h.pickCommit(commits), "a", "d", "a.b")) {
			if fields := strings.Fields(line); fields[1] == "tree" {
				trees = append(trees, fields[2])
			}
		}
	}
	if base != "" {
		parents = h.listFields("rev-parse", base)
	}
	fmt.Fprintf(&stream, "reset refs/heads/%s\n", branch)
	for index := range count {
		if index > 3 && h.random.IntN(6) == 0 { // The next merge takes the abandoned commits, or they stay unreachable.
			parents[0] = commits[h.random.IntN(3)]
		}
		for range min(len(parents), 1) * pickElement(h.random, 0, 0, 0, 0, 0, 0, 1, 1, 1, 3) {
			parents = append(parents, h.pickCommit(commits))
		}
		stream.WriteString(h.formatCommitHeader("refs/heads/"+branch, parents...))
		for range h.random.IntN(4) + 30*max(1-len(parents), 0) {
			stream.WriteString(h.formatChange(trees))
		}
		parents = []string{fmt.Sprint(":", h.commitCount)}
		commits = append([]string{parents[0]}, commits...)
	}
	h.importStream(stream.String())
}

// addSmallFiles adds one commit with fileCount files to refName.
func (h *history) addSmallFiles(refName string, fileCount int, parents ...string) {
	var stream strings.Builder
	stream.WriteString(h.formatCommitHeader(refName, parents...))
	for index := range fileCount {
		stream.WriteString(formatFile("644", fmt.Sprintf("small/%d/%d", index/128, index%128), fmt.Sprintln(h.commitCount, index)))
	}
	h.importStream(stream.String())
}

// addLargeFile commits an incompressible file near the size up to which layers hold an object, and readers load a whole pack.
func (h *history) addLargeFile() {
	content, branch := make([]byte, layers.MaxObjectBytes+pickElement(h.random, -3<<20, 0, 1)), "refs/heads/"+h.getDefaultBranch()
	_, _ = rand.NewChaCha8([32]byte{1: 1}).Read(content) // It never fails.
	h.importStream(h.formatCommitHeader(branch, branch+"^0") + formatFile("644", "large", string(content)))
}

// addCommitNearLimit adds a commit whose depth, changed paths or parents are just below or above a limit of an index or a cache.
func (h *history) addCommitNearLimit() {
	branch, excess := "refs/heads/"+h.getDefaultBranch(), h.random.IntN(4)-2
	parents, commits := []string{branch + "^0"}, h.listCommits()
	var changes strings.Builder
	switch h.random.IntN(5) {
	case 0:
		for index := range pathindex.MaxPathsPerCommit + excess {
			changes.WriteString(formatFile("644", fmt.Sprint("small/file", index), ""))
		}
		changes.WriteString(h.formatCommitHeader(branch) + "D small\n")
	case 1, 2:
		changes.WriteString(formatFile("644", strings.Repeat("d/", reach.MaxCheckoutDepth+excess)+"file0", h.formatContent()))
	default:
		for range pickElement(h.random, 8, 16) + excess {
			parents = append(parents, h.pickCommit(commits))
		}
		fmt.Fprintf(&changes, "M 040000 %s \"\"\n", h.listFields("rev-parse", parents[len(parents)-1]+"^{tree}")[0])
	}
	h.importStream(h.formatCommitHeader(branch, parents...) + changes.String())
}

// addTag tags an object of any type.
func (h *history) addTag() {
	commit := h.pickCommit(h.listCommits())
	targets := h.listFields("rev-list", "--objects", "--no-object-names", "--no-walk", commit)
	tags := append(h.listFields("tag"), commit)
	target := pickElement(h.random, commit, targets[1], pickElement(h.random, targets...), pickElement(h.random, tags...))
	h.Run(h.t, "", "tag", pickElement(h.random, "--message=tag", "--no-sign"), fmt.Sprint("v", h.random.Uint32()), target)
}
