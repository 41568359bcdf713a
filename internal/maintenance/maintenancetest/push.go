package maintenancetest

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// Commit is a commit whose tree has one file. The zero value is "no commit".
type Commit struct {
	ID, BlobID object.ID
	// Pack holds the commit, its tree and its blob. Nil pushes the commit without them.
	Pack []byte
}

// NewCommit returns a commit on top of parents whose file has the given content.
func NewCommit(content string, parents ...Commit) Commit {
	return NewCommitWithFiles(map[string]string{"file": content}, parents...)
}

// NewCommitWithFiles is NewCommit for contents by file name. BlobID is that of the first name.
func NewCommitWithFiles(contents map[string]string, parents ...Commit) Commit {
	var builder packtest.Builder
	addObject := func(objectType object.Type, encoded []byte) object.ID {
		builder.AddObject(objectType, encoded)
		return object.SHA1.HashObject(objectType, encoded)
	}
	var entries []object.TreeEntry
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		entries = append(entries, object.TreeEntry{Name: []byte(name), Mode: object.ModeFile, ID: addObject(object.TypeBlob, []byte(contents[name]))})
	}
	treeID := addObject(object.TypeTree, object.EncodeTree(entries))
	signature := []byte("Test <test@example.com> 1700000000 +0000")
	commit := object.Commit{Tree: treeID, Author: signature, Committer: signature, Message: []byte("message\n")}
	for _, parent := range parents {
		commit.Parents = append(commit.Parents, parent.ID)
	}
	return Commit{ID: addObject(object.TypeCommit, object.EncodeCommit(commit)), BlobID: entries[0].ID, Pack: builder.BuildPack()}
}

// TryPush moves a branch from one commit to another.
func (i *Instance) TryPush(ctx context.Context, name reponame.Name, branch string, from, to Commit) (repolog.Result, error) {
	request := ingest.Request{Actor: "tester", CopyKind: ingest.SameBlobs, Updates: []repostate.RefUpdate{{Name: "refs/heads/" + branch, Old: from.ID, New: to.ID}}}
	if to.Pack != nil {
		request.Pack = bytes.NewReader(to.Pack)
	}
	return ingest.NewService(ingest.Options{}).Push(ctx, i.Open(name), request)
}

// Push requires TryPush to be accepted.
func (i *Instance) Push(name reponame.Name, branch string, from, to Commit) repolog.Result {
	result, err := i.TryPush(i.t.Context(), name, branch, from, to)
	require.NoError(i.t, err)
	require.Equal(i.t, repostate.Verdict{}, result.Verdict)
	return result
}

// HasObject reports whether a live pack of the repository has the object.
func (i *Instance) HasObject(name reponame.Name, id object.ID) bool {
	infos, err := i.Open(name).OpenObjects(i.Sync(name)).Lookup(i.t.Context(), []object.ID{id})
	require.NoError(i.t, err)
	return !infos[0].IsAbsent()
}

// StartFork pins the packs of source, and returns the operation that creates fork from them.
func (i *Instance) StartFork(source, fork reponame.Name) repostate.Operation {
	forkSlot := i.Sync(fork).Slot
	pinned := i.Submit(source, repostate.Operation{AddPin: &repostate.AddPin{Holder: fork, HolderSlot: forkSlot}}).GetStateAfterOperation()
	pinned, err := i.Open(source).ExpandCohorts(i.t.Context(), pinned)
	require.NoError(i.t, err)
	return repostate.Operation{ValidatedAt: forkSlot, Create: pinned.MustViewRefs().NewCopy(source)}
}

// Fork creates fork from source.
func (i *Instance) Fork(source, fork reponame.Name) { i.Submit(fork, i.StartFork(source, fork)) }
