package ingest_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const (
	storeLatency = 50 * time.Millisecond
	mainBranch   = "refs/heads/main"
	topicBranch  = "refs/heads/topic"
)

// testObject is an object and, optionally, the base of its delta in a pack.
type testObject struct {
	id         object.ID
	objectType object.Type
	content    []byte
	deltaBase  *testObject
}

func newObject(objectType object.Type, content []byte) testObject {
	return testObject{id: object.SHA1.HashObject(objectType, content), objectType: objectType, content: content}
}

func (o testObject) withDeltaBase(base testObject) testObject {
	o.deltaBase = &base
	return o
}

func newBlob(text string) testObject { return newObject(object.TypeBlob, []byte(text)) }

// newTree returns a tree that holds blobs as file-0, file-1 and so on.
func newTree(blobs ...testObject) testObject {
	var entries []object.TreeEntry
	for index, blob := range blobs {
		entries = append(entries, object.TreeEntry{Name: fmt.Appendf(nil, "file-%d", index), Mode: object.ModeFile, ID: blob.id})
	}
	return newObject(object.TypeTree, object.EncodeTree(entries))
}

func newCommit(tree testObject, parents ...testObject) testObject {
	signature := []byte("Test <test@example.com> 1700000000 +0000")
	commit := object.Commit{Tree: tree.id, Author: signature, Committer: signature, Message: []byte("message\n")}
	for _, parent := range parents {
		commit.Parents = append(commit.Parents, parent.id)
	}
	return newObject(object.TypeCommit, object.EncodeCommit(commit))
}

func newTag(target testObject) testObject {
	return newObject(object.TypeTag, object.EncodeTag(object.Tag{Target: target.id, TargetType: target.objectType, Name: []byte("tag")}))
}

// newSnapshot returns a commit, its tree and its only blob.
func newSnapshot(text string, parents ...testObject) []testObject {
	blob := newBlob(text)
	tree := newTree(blob)
	return []testObject{newCommit(tree, parents...), tree, blob}
}

func encodePack(t *testing.T, objects ...testObject) []byte {
	var encoded bytes.Buffer
	writer, err := pack.NewWriter(&encoded, object.SHA1, uint32(len(objects)))
	require.NoError(t, err)
	for _, packed := range objects {
		header, payload := pack.EntryHeader{Type: packed.objectType}, packed.content
		if base := packed.deltaBase; base != nil {
			header = pack.EntryHeader{Type: pack.TypeRefDelta, BaseID: base.id}
			payload = pack.CreateDelta(nil, base.content, packed.content, 1<<20)
		}
		require.NoError(t, writer.CompressEntry(header, payload))
	}
	_, err = writer.WriteTrailer()
	require.NoError(t, err)
	return encoded.Bytes()
}

func newRequest(t *testing.T, refName string, oldID, newID object.ID, objects ...testObject) ingest.Request {
	return ingest.Request{
		Updates: []repostate.RefUpdate{{Name: refName, Old: oldID, New: newID}},
		Pack:    bytes.NewReader(encodePack(t, objects...)),
	}
}

// instance is one server process with its own caches and request counts.
type instance struct {
	t        *testing.T
	recorder *storetest.Recorder
	repo     *repository.Repository
	service  *ingest.Service
}

// runWithStore runs test in virtual time.
func runWithStore(t *testing.T, test func(t *testing.T, store objstore.Store)) {
	synctest.Test(t, func(t *testing.T) { test(t, objstore.NewMemory()) })
}

func startInstance(t *testing.T, store objstore.Store, options ingest.Options) *instance {
	recorder := storetest.NewRecorder(store, storeLatency)
	return &instance{t: t, recorder: recorder, repo: repotest.OpenRepository(t, recorder), service: ingest.NewService(options)}
}

func (i *instance) push(request ingest.Request) repolog.Result {
	result, err := i.service.Push(i.t.Context(), i.repo, request)
	require.NoError(i.t, err)
	return result
}

// updateRef requires a push of objects to be accepted.
func (i *instance) updateRef(refName string, oldID, newID object.ID, objects ...testObject) repolog.Result {
	result := i.push(newRequest(i.t, refName, oldID, newID, objects...))
	require.Equal(i.t, repostate.Verdict{}, result.Verdict)
	return result
}

func (i *instance) submitOperation(operation repostate.Operation) {
	state, err := i.repo.Log.ReadState(i.t.Context(), repolog.Fresh)
	require.NoError(i.t, err)
	operation.ValidatedAt = state.Slot
	result, err := i.repo.Log.Submit(i.t.Context(), operation, nil)
	require.NoError(i.t, err)
	require.Equal(i.t, repostate.Verdict{}, result.Verdict)
}

// requireObjects requires a cold instance to read objects from the live packs.
func requireObjects(t *testing.T, store objstore.Store, objects ...testObject) {
	repo := startInstance(t, store, ingest.Options{}).repo
	state, err := repo.Log.ReadState(t.Context(), repolog.Fresh)
	require.NoError(t, err)
	for _, expected := range objects {
		_, content, err := repo.OpenObjects(state).ReadObject(t.Context(), expected.id)
		require.NoError(t, err)
		require.Equal(t, expected.content, content)
	}
}

func (i *instance) requireNoWrite() {
	counts := i.recorder.GetStats().Counts
	require.Zero(i.t, counts[objstore.KindPut]+counts[objstore.KindCreate])
}

// resetRecorder forgets the requests so far, and those that have been started in the background.
func (i *instance) resetRecorder() {
	synctest.Wait()
	i.recorder.Reset()
}
