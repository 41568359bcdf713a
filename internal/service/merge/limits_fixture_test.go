package merge_test

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/merge"
	"github.com/veltrane/packlog/internal/service/repoadmin"
	"github.com/veltrane/packlog/internal/service/writelimit"
)

const deniedPrefix = "denied-"

var (
	unlimitedPolicy writelimit.Policy
	denyingPolicy   = writelimit.Policy{Limits: writelimit.Limits{DeniedPaths: []string{deniedPrefix + "*"}}}
	allMergeMethods = []repostate.MergeMethod{repostate.ByMergeCommit, repostate.BySquash, repostate.ByRebase, repostate.ByFastForward}
)

// modelCommit is a commit whose files are all in the root directory.
type modelCommit struct {
	id      object.ID
	parents []*modelCommit
	content files
	objects []modelObject
	// isStored means that the server has the commit.
	isStored bool
}

type modelObject struct {
	objectType object.Type
	content    []byte
}

func (c *modelCommit) getID() object.ID {
	if c == nil {
		return object.ID{}
	}
	return c.id
}

func (c *modelCommit) getDeniedFiles() files {
	denied := maps.Clone(c.content)
	maps.DeleteFunc(denied, func(name, _ string) bool { return !strings.HasPrefix(name, deniedPrefix) })
	return denied
}

// listHistory returns c and its ancestors.
func (c *modelCommit) listHistory() []*modelCommit {
	history := []*modelCommit{c}
	for index := 0; index < len(history); index++ {
		for _, parent := range history[index].parents {
			if !slices.Contains(history, parent) {
				history = append(history, parent)
			}
		}
	}
	return history
}

// limitsFixture is a repository on a server, with a copy of its commits for stock git.
type limitsFixture struct {
	t        *testing.T
	store    objstore.Store
	instance *node.Node
	repo     *repository.Repository
	git      gittest.Git
	commits  map[object.ID]*modelCommit
	refs     map[string]*modelCommit
	// commitTime is that of the next commit.
	commitTime int
}

// newLimitsFixture pushes a root commit with content to defaultBranch, and protects release.
func newLimitsFixture(t *testing.T, defaultBranch string, content files) (*limitsFixture, *modelCommit) {
	return newLimitsFixtureOn(t, objstore.NewMemory(), defaultBranch, content)
}

func newLimitsFixtureOn(t *testing.T, store objstore.Store, defaultBranch string, content files) (*limitsFixture, *modelCommit) {
	f := &limitsFixture{t: t, store: store, git: gittest.InitGit(t, object.SHA1), commits: map[object.ID]*modelCommit{}, refs: map[string]*modelCommit{}}
	f.instance = startNode(t, f.store)
	f.repo = f.instance.Repositories.Open(testRepository)
	root := f.createCommit(content)
	require.Empty(t, f.pushRef(unlimitedPolicy, defaultBranch, root))
	f.configureRepository(&repostate.Configure{Protect: []string{"refs/heads/release"}})
	return f, root
}

func (f *limitsFixture) configureRepository(change *repostate.Configure) {
	state, err := f.repo.SyncExisting(f.t.Context())
	require.NoError(f.t, err)
	unchanged := repostate.RefUpdate{Name: state.Head, Old: state.GetHeadID(), New: state.GetHeadID()}
	pushUpdates(f.t, f.instance, ingest.Request{Updates: []repostate.RefUpdate{unchanged}, Configure: change})
}

func (f *limitsFixture) addObject(commit *modelCommit, objectType object.Type, content []byte) object.ID {
	id := object.SHA1.HashObject(objectType, content)
	commit.objects = append(commit.objects, modelObject{objectType, content})
	path := filepath.Join(f.git.Directory, "objects", id.String()[:2], id.String()[2:])
	if _, err := os.Stat(path); err == nil {
		return id
	}
	var compressed bytes.Buffer
	writer, _ := zlib.NewWriterLevel(&compressed, zlib.NoCompression)
	_, err := fmt.Fprintf(writer, "%s %d\x00%s", objectType, len(content), content)
	require.NoError(f.t, errors.Join(err, writer.Close(), os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, compressed.Bytes(), 0o600)))
	return id
}

func (f *limitsFixture) addTree(commit *modelCommit) object.ID {
	var entries []object.TreeEntry
	for _, name := range slices.Sorted(maps.Keys(commit.content)) {
		entries = append(entries, object.TreeEntry{Name: []byte(name), Mode: object.ModeFile, ID: f.addObject(commit, object.TypeBlob, []byte(commit.content[name]))})
	}
	return f.addObject(commit, object.TypeTree, object.EncodeTree(entries))
}

// createCommit applies changes to the files of the first parent. An empty value deletes a file.
func (f *limitsFixture) createCommit(changes files, parents ...*modelCommit) *modelCommit {
	commit := &modelCommit{parents: parents, content: files{}}
	if len(parents) > 0 {
		maps.Copy(commit.content, parents[0].content)
	}
	maps.Copy(commit.content, changes)
	maps.DeleteFunc(commit.content, func(_, text string) bool { return text == "" })
	f.commitTime++
	signature := fmt.Appendf(nil, "Test <> %d +0000", 1700000000+f.commitTime)
	encoded := object.Commit{Tree: f.addTree(commit), Author: signature, Committer: signature, Message: fmt.Appendln(nil, len(f.commits))}
	for _, parent := range parents {
		encoded.Parents = append(encoded.Parents, parent.id)
	}
	commit.id = f.addObject(commit, object.TypeCommit, object.EncodeCommit(encoded))
	f.commits[commit.id] = commit
	return commit
}

// importCommit copies the commit id and its ancestors from the server.
func (f *limitsFixture) importCommit(id object.ID) *modelCommit {
	if known := f.commits[id]; known != nil {
		return known
	}
	readObject := func(id object.ID) []byte {
		_, content, err := f.repo.OpenObjects(f.repo.Log.NewCursor().State).ReadObject(f.t.Context(), id)
		require.NoError(f.t, err)
		return content
	}
	commit := &modelCommit{id: id, content: files{}, isStored: true}
	parsed, err := object.ParseCommit(object.SHA1, readObject(id))
	require.NoError(f.t, err)
	entries, err := object.ParseTree(object.SHA1, readObject(parsed.Tree))
	require.NoError(f.t, err)
	for _, entry := range entries {
		commit.content[string(entry.Name)] = string(readObject(entry.ID))
	}
	for _, parent := range parsed.Parents {
		commit.parents = append(commit.parents, f.importCommit(parent))
	}
	f.addTree(commit)
	f.addObject(commit, object.TypeCommit, readObject(id))
	f.commits[id] = commit
	return commit
}

func qualifyTestRef(name string) string {
	if strings.HasPrefix(name, "tags/") {
		return "refs/" + name
	}
	return "refs/heads/" + name
}

// pushRef sets the ref name to tip, or deletes it if that is nil. The pack also has repeated. It returns the reason for a rejection.
func (f *limitsFixture) pushRef(policy writelimit.Policy, name string, tip *modelCommit, repeated ...*modelCommit) (rejection string) {
	var sent []*modelCommit
	if tip != nil {
		sent = slices.DeleteFunc(tip.listHistory(), func(commit *modelCommit) bool { return commit.isStored && !slices.Contains(repeated, commit) })
	}
	objects := map[object.ID]modelObject{}
	for _, commit := range sent {
		for _, added := range commit.objects {
			objects[object.SHA1.HashObject(added.objectType, added.content)] = added
		}
	}
	var encoded bytes.Buffer
	writer, err := pack.NewWriter(&encoded, object.SHA1, uint32(len(objects)))
	require.NoError(f.t, err)
	for _, id := range slices.SortedFunc(maps.Keys(objects), object.ID.Compare) {
		require.NoError(f.t, writer.WriteObject(objects[id].objectType, objects[id].content))
	}
	_, err = writer.WriteTrailer()
	require.NoError(f.t, err)
	result, err := f.instance.Ingester.Push(f.t.Context(), f.repo, ingest.Request{
		Updates: []repostate.RefUpdate{{Name: qualifyTestRef(name), Old: f.refs[name].getID(), New: tip.getID()}}, Pack: &encoded, Policy: policy,
	})
	require.NoError(f.t, err)
	if !result.Verdict.IsAccepted() {
		return result.Verdict.Message
	}
	for _, commit := range sent {
		commit.isStored = true
	}
	f.refs[name] = tip
	return ""
}

// pushCommit creates a commit, and requires that its push to the ref name is accepted.
func (f *limitsFixture) pushCommit(policy writelimit.Policy, name string, changes files, parents ...*modelCommit) *modelCommit {
	f.t.Helper()
	commit := f.createCommit(changes, parents...)
	require.Empty(f.t, f.pushRef(policy, name, commit))
	return commit
}

// mergeCommits returns the reason for a refusal or for the first conflict.
func (f *limitsFixture) mergeCommits(policy writelimit.Policy, method repostate.MergeMethod, branch string, sources ...*modelCommit) (rejection string) {
	request := merge.Request{Actor: "agent", Ref: qualifyTestRef(branch), Method: method, Policy: policy}
	for _, source := range sources {
		request.Sources = append(request.Sources, merge.Source{Repository: f.repo, Revision: source.id.String()})
	}
	results, err := f.instance.Merger.MergeSources(f.t.Context(), f.repo, request)
	if refusal, isRefused := errors.AsType[*repoadmin.RejectionError](err); isRefused {
		return refusal.Verdict.Message
	}
	require.NoError(f.t, err)
	for _, result := range results {
		f.refs[branch] = f.importCommit(result.Tip)
		if result.Status == repostate.Conflict && rejection == "" {
			rejection = fmt.Sprint("conflict: ", result.Paths, result.Reason)
		}
	}
	return rejection
}

// mergeWithGit returns the files of git's merge, without those in conflicts.
func (f *limitsFixture) mergeWithGit(ours, theirs *modelCommit) (merged files, conflicts []string) {
	output, diagnostics, _ := f.git.TryRun(f.t, "", "merge-tree", "--write-tree", "--name-only", "--no-messages", "--allow-unrelated-histories", ours.id.String(), theirs.id.String())
	require.NotEmpty(f.t, output, diagnostics)
	lines, merged := strings.Fields(output), files{}
	for line := range strings.Lines(f.git.Run(f.t, "", "ls-tree", lines[0])) {
		fields := strings.Fields(line)
		for _, side := range []*modelCommit{ours, theirs} {
			text := side.content[fields[3]]
			if object.SHA1.HashObject(object.TypeBlob, []byte(text)).String() == fields[2] && !slices.Contains(lines[1:], fields[3]) {
				merged[fields[3]] = text
			}
		}
	}
	return merged, lines[1:]
}
