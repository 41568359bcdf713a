package e2e

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// InitRepository returns a workspace that holds an empty git repository.
func InitRepository(t testing.TB, initArguments ...string) *Workspace {
	t.Helper()
	workspace := NewWorkspace(t)
	workspace.RunGit(slices.Concat([]string{"init", "--quiet"}, initArguments)...)
	return workspace
}

// CloneRepository returns a workspace that holds a clone of remote, checked with git fsck.
func CloneRepository(t testing.TB, remote string, cloneArguments ...string) *Workspace {
	t.Helper()
	workspace := NewWorkspace(t)
	workspace.RunGit(slices.Concat([]string{"clone", "--quiet"}, cloneArguments, []string{remote, "."})...)
	workspace.RunGit("fsck", "--full", "--no-dangling")
	return workspace
}

// TryGit is TryRun for git.
func (w *Workspace) TryGit(arguments ...string) Result { return w.TryRun("", "git", arguments...) }

// RunGit is Run for git.
func (w *Workspace) RunGit(arguments ...string) string {
	w.t.Helper()
	return w.Run("", "git", arguments...)
}

// CommitFile commits one file on the current branch, and returns the commit's ID.
func (w *Workspace) CommitFile(path, content string) string {
	w.t.Helper()
	w.WriteFile(path, content)
	w.RunGit("add", "--", path)
	w.RunGit("commit", "--quiet", "--message", "Update "+path)
	return w.RunGit("rev-parse", "HEAD")
}

// CreateBranches creates the branches PREFIX0 to PREFIX(count-1), each with one
// new commit on top of HEAD, and returns their names.
func (w *Workspace) CreateBranches(prefix string, count int) []string {
	w.t.Helper()
	parent := w.RunGit("rev-parse", "HEAD")
	var stream strings.Builder
	branches := make([]string, count)
	for index := range branches {
		branches[index] = fmt.Sprint(prefix, index)
		fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter Test <test@example.com> now\ndata <<END\nUpdate\nEND\nfrom %s\n", branches[index], parent)
		fmt.Fprintf(&stream, "M 644 inline file-%d\ndata <<END\n%s\nEND\n\n", index, rand.Text())
	}
	w.Run(stream.String(), "git", "fast-import", "--quiet", "--date-format=now")
	return branches
}

// ListRefs returns the object IDs, by full name, of the refs of remote.
// The remote "." is the workspace's own repository.
func (w *Workspace) ListRefs(remote string) map[string]string {
	w.t.Helper()
	refs := make(map[string]string)
	for line := range strings.Lines(w.RunGit("ls-remote", "--refs", remote)) {
		id, name, _ := strings.Cut(strings.TrimSpace(line), "\t")
		refs[name] = id
	}
	return refs
}
