package ingest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

var zeroID object.ID

func TestPushAfterAdvertisementTakesTwoRoundTrips(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		var phases []trace.Phase
		server := startInstance(t, store, ingest.Options{OnPhase: func(phase trace.Phase, _ time.Duration) { phases = append(phases, phase) }})
		first := newSnapshot(strings.Repeat("line\n", 100))
		server.updateRef(mainBranch, zeroID, first[0].id, first...)
		time.Sleep(time.Second)
		_, err := server.repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)

		server.resetRecorder()
		phases = nil
		second := newSnapshot(strings.Repeat("line\n", 101), first[0])
		server.updateRef(mainBranch, first[0].id, second[0].id, second[0], second[1], second[2].withDeltaBase(first[2]))
		stats := server.recorder.GetStats()
		require.Equal(t, 1, stats.Counts[objstore.KindPut])
		require.Contains(t, []int64{repostate.RecordPrefixSize, 2 * repostate.RecordPrefixSize}, stats.BytesRead,
			"the thin base is cached, so only the preceding slot is read, for the first head and the verdict, which may share that read")
		require.Equal(t, 2, stats.RoundTrips)
		require.Equal(t, []trace.Phase{trace.PhaseQueue, trace.PhaseIndex, trace.PhaseValidate, trace.PhaseCommit}, phases)
		requireObjects(t, store, second...)
	})
}

func TestThinPushOnColdInstance(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		first := newSnapshot(strings.Repeat("line\n", 100))
		startInstance(t, store, ingest.Options{}).updateRef(mainBranch, zeroID, first[0].id, first...)
		time.Sleep(time.Second)

		server, second := startInstance(t, store, ingest.Options{}), newSnapshot(strings.Repeat("line\n", 101), first[0])
		result := server.updateRef(mainBranch, first[0].id, second[0].id, second[0], second[1], second[2].withDeltaBase(first[2]))
		require.EqualValues(t, 4, result.Pack.ObjectCount, "the upload holds the thin base")
		require.LessOrEqual(t, server.recorder.GetStats().RoundTrips, 5, "list, slot, pack, upload, slot")
	})
}

func TestValidationOnCachedStateOverlapsTheSync(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		first, server := newSnapshot("first"), startInstance(t, store, ingest.Options{})
		startInstance(t, store, ingest.Options{}).updateRef(mainBranch, zeroID, first[0].id, first...)
		_, err := server.repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)

		server.resetRecorder()
		second := newSnapshot("second", first[0])
		server.updateRef(mainBranch, first[0].id, second[0].id, second...)
		require.Equal(t, 3, server.recorder.GetStats().RoundTrips, "sync and index read, upload, slot")
	})
}

func TestOutdatedInstanceSyncsBeforeItRejects(t *testing.T) {
	for name, test := range map[string]func(t *testing.T, outdated *instance, first, second []testObject){
		"old value": func(_ *testing.T, outdated *instance, first, second []testObject) {
			outdated.updateRef(mainBranch, second[0].id, first[0].id)
		},
		"tip": func(_ *testing.T, outdated *instance, _, second []testObject) {
			outdated.updateRef(topicBranch, zeroID, second[0].id)
		},
		"parent": func(_ *testing.T, outdated *instance, _, second []testObject) {
			third := newSnapshot("third", second[0])
			outdated.updateRef(topicBranch, zeroID, third[0].id, third...)
		},
		"delta base": func(_ *testing.T, outdated *instance, _, second []testObject) {
			blob := newBlob("second, extended").withDeltaBase(second[2])
			outdated.updateRef("refs/tags/blob", zeroID, blob.id, blob)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				writer, outdated := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
				first := newSnapshot("first")
				second := newSnapshot("second", first[0])
				outdated.updateRef(mainBranch, zeroID, first[0].id, first...)
				writer.updateRef(mainBranch, first[0].id, second[0].id, second...)
				test(t, outdated, first, second)
			})
		})
	}
}

func TestRejectedPushWritesNothing(t *testing.T) {
	stored, unknown := newSnapshot("stored"), newSnapshot("unknown")
	child := newSnapshot("child", unknown[0])
	treeOfCommit := newTree(stored[0])
	for name, test := range map[string]struct {
		refName      string
		oldID, newID object.ID
		objects      []testObject
		expected     string
	}{
		"unknown tip":        {topicBranch, zeroID, unknown[0].id, nil, "missing necessary objects: object " + unknown[0].id.String()},
		"missing parent":     {topicBranch, zeroID, child[0].id, child, "git fetch --unshallow"},
		"missing blob":       {topicBranch, zeroID, unknown[0].id, unknown[:2], "blob " + unknown[2].id.String()},
		"unreachable object": {topicBranch, zeroID, stored[0].id, unknown[1:2], "blob " + unknown[2].id.String()},
		"wrong stored type":  {"refs/tags/tree", zeroID, treeOfCommit.id, []testObject{treeOfCommit}, "referenced as a blob, but is a commit"},
		"branch at a tree":   {topicBranch, zeroID, stored[1].id, nil, "a branch must point to a commit"},
		"stale old value":    {mainBranch, unknown[0].id, stored[0].id, nil, "stale info"},
		"name conflict":      {mainBranch + "/sub", zeroID, stored[0].id, nil, "refs/heads/main exists"},
		"invalid name":       {"refs/heads/a..b", zeroID, stored[0].id, nil, "a..b"},
		"long name":          {"refs/heads/" + strings.Repeat("x", 1024), zeroID, stored[0].id, nil, "limit of 1024 bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, func(t *testing.T, store objstore.Store) {
				server := startInstance(t, store, ingest.Options{})
				server.updateRef(mainBranch, zeroID, stored[0].id, stored...)
				server.resetRecorder()
				result := server.push(newRequest(t, test.refName, test.oldID, test.newID, test.objects...))
				require.False(t, result.Verdict.IsAccepted())
				require.Contains(t, result.Verdict.Message, test.expected)
				server.requireNoWrite()
			})
		})
	}
}

func TestBadPackGivesPackError(t *testing.T) {
	snapshot := newSnapshot("content")
	valid := encodePack(t, snapshot...)
	dotGit := newObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{{Name: []byte(".GIT"), Mode: object.ModeFile, ID: snapshot[2].id}}))
	for expected, encoded := range map[string][]byte{
		"unexpected end of data":              valid[:len(valid)-1],
		"checksum":                            append(bytes.Clone(valid[:len(valid)-1]), ^valid[len(valid)-1]),
		"checked out as .git":                 encodePack(t, dotGit, snapshot[2]),
		"referenced as a blob, but is a tree": encodePack(t, newTree(snapshot[1]), snapshot[1], snapshot[2]),
		"object size exceeds the limit":       encodePack(t, newBlob(strings.Repeat("x", 1001))),
	} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server := startInstance(t, store, ingest.Options{Limits: ingest.Limits{Limits: pack.Limits{MaxObjectSize: 1000}}})
			request := newRequest(t, mainBranch, zeroID, snapshot[0].id)
			request.Pack = bytes.NewReader(encoded)
			_, err := server.service.Push(t.Context(), server.repo, request)
			require.ErrorAs(t, err, new(*ingest.PackError))
			require.ErrorContains(t, err, expected)
			server.requireNoWrite()
		})
	}
}

func TestTagsArePeeledAcrossPushes(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, blob := startInstance(t, store, ingest.Options{}), newBlob("key")
		inner := newTag(blob)
		outer := newTag(inner)
		server.updateRef("refs/tags/inner", zeroID, inner.id, inner, blob)
		server.updateRef("refs/tags/outer", zeroID, outer.id, outer)
		state := server.updateRef("refs/tags/alias", zeroID, outer.id).State
		for ref := range state.MustViewRefs().All() {
			require.Equal(t, blob.id, ref.Peeled, ref.Name)
		}
	})
}

func TestProtectionAddedDuringPushIsEnforced(t *testing.T) {
	first := newSnapshot("first")
	second := newSnapshot("second", first[0])
	third, unrelated := newSnapshot("third", second[0]), newSnapshot("unrelated")
	for expected, newID := range map[repostate.VerdictCode]object.ID{repostate.Accepted: third[0].id, repostate.Protected: unrelated[0].id} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server := startInstance(t, store, ingest.Options{})
			server.updateRef(mainBranch, zeroID, first[0].id, slices.Concat(first, second, third, unrelated)...)
			request := newRequest(t, mainBranch, first[0].id, newID)
			server.service = newPausingService(func() {
				startInstance(t, store, ingest.Options{}).submitOperation(repostate.Operation{Configure: &repostate.Configure{Protect: []string{mainBranch}}})
			})
			require.Equal(t, expected, server.push(request).Verdict.Code)
		})
	}
}

// newPausingService returns a Service that calls interleave between its first validation and the upload.
func newPausingService(interleave func()) *ingest.Service {
	interleave = sync.OnceFunc(interleave)
	return ingest.NewService(ingest.Options{OnPhase: func(phase trace.Phase, _ time.Duration) {
		if phase == trace.PhaseValidate {
			interleave()
		}
	}})
}

func TestPushOnBranchThatIsPrunedMeanwhile(t *testing.T) {
	root, shared, changed := newSnapshot("root"), newBlob("unchanged"), newBlob("changed")
	topicTree := newTree(shared, root[2], newBlob("old"))
	topic := []testObject{newCommit(topicTree, root[0]), topicTree, shared, newBlob("old")}
	childTree := newTree(shared, root[2], changed).withDeltaBase(topicTree)
	child := []testObject{newCommit(childTree, topic[0]), childTree, changed}
	sibling := []testObject{newCommit(childTree, root[0]), childTree, changed}

	for name, test := range map[string]struct {
		tip             testObject
		objects, copied []testObject
	}{
		"without a pack":      {topic[0], nil, topic},
		"with a pack":         {child[0], child, topic},
		"through a thin base": {sibling[0], sibling, topic[1:]},
	} {
		for _, isRetired := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, retired=%t", name, isRetired), func(t *testing.T) {
				runWithStore(t, func(t *testing.T, store objstore.Store) {
					server, collector := startInstance(t, store, ingest.Options{}), startInstance(t, store, ingest.Options{})
					server.updateRef(mainBranch, zeroID, root[0].id, root...)
					topicPack := server.updateRef(topicBranch, zeroID, topic[0].id, topic...).Pack
					retire := sync.OnceFunc(func() { collector.submitOperation(repostate.Operation{Retire: &repostate.Retire{}}) })
					server.service = newPausingService(func() {
						collector.updateRef(topicBranch, topic[0].id, zeroID)
						collector.submitOperation(repostate.Operation{Condemn: &repostate.Condemn{Inputs: []string{topicPack.Key}}})
						if isRetired {
							retire()
						}
					})
					result := server.push(newRequest(t, "refs/heads/new", zeroID, test.tip.id, test.objects...))
					if isRetired {
						require.Contains(t, result.Verdict.Message, "missing necessary objects")
						return
					}
					require.Equal(t, repostate.Verdict{}, result.Verdict)
					require.EqualValues(t, len(test.objects)+len(test.copied), result.Pack.ObjectCount)
					retire()
					requireObjects(t, store, slices.Concat(test.objects, test.copied, root)...)
				})
			})
		}
	}
}

func TestRequiresRepositoryDoesNotCreateOne(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		snapshot := newSnapshot("content")
		request := newRequest(t, mainBranch, zeroID, snapshot[0].id, snapshot...)
		request.RequiresRepository = true
		require.Equal(t, repostate.NotFound, startInstance(t, store, ingest.Options{}).push(request).Verdict.Code)
	})
}

func TestStoreFailureIsNeverARejection(t *testing.T) {
	errOutage := errors.New("outage")
	for failingKind, isUnknown := range map[objstore.Kind]bool{objstore.KindList: false, objstore.KindPut: true} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			failing := objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == failingKind {
					return objstore.Response{}, errOutage
				}
				return send(ctx)
			})
			server, snapshot := startInstance(t, failing, ingest.Options{}), newSnapshot("content")
			_, err := server.service.Push(t.Context(), server.repo, newRequest(t, mainBranch, zeroID, snapshot[0].id, snapshot...))
			require.ErrorIs(t, err, errOutage)
			require.Equal(t, isUnknown, errors.Is(err, repolog.ErrOutcomeUnknown))
		})
	}
}

func TestThinBaseAboveTheLimitIsRefused(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstance(t, store, ingest.Options{Limits: ingest.Limits{Limits: pack.Limits{MaxDeltaBaseSize: 1000}}})
		base := newBlob(strings.Repeat("x", 1001))
		server.updateRef("refs/tags/base", zeroID, base.id, base)
		blob := newBlob(string(base.content) + "appended").withDeltaBase(base)

		_, err := server.service.Push(t.Context(), server.repo, newRequest(t, "refs/tags/delta", zeroID, blob.id, blob))

		require.ErrorAs(t, err, new(*ingest.PackError))
		require.ErrorContains(t, err, "delta base size exceeds the limit of 1000 bytes")
	})
}

func TestDangerousGitmodulesIsRejected(t *testing.T) {
	harmless := newBlob("[submodule \"library\"]\n\tpath = library\n\turl = ../library.git\n")
	dangerous, stored := newBlob(string(harmless.content)+"\turl = -a\n"), newBlob(string(harmless.content)+"\tpath = -b\n")
	large := newBlob(strings.Repeat("#", 1<<20+1))
	for name, test := range map[string]struct {
		id       object.ID
		objects  []testObject
		expected string
	}{
		".gitmodules": {dangerous.id, []testObject{dangerous}, `disallowed submodule url "-a"`},
		"GITMOD~1":    {dangerous.id, []testObject{dangerous.withDeltaBase(harmless), harmless}, `disallowed submodule url "-a"`},
		".GitModules": {stored.id, nil, `disallowed submodule path "-b"`},
		"gi7eba~1":    {large.id, []testObject{large}, "exceeds the limit of 1048576 bytes"},
	} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			server := startInstance(t, store, ingest.Options{})
			server.updateRef("refs/tags/stored", zeroID, stored.id, stored)
			server.resetRecorder()
			tree := newObject(object.TypeTree, object.EncodeTree([]object.TreeEntry{{Name: []byte(name), Mode: object.ModeFile, ID: test.id}}))

			result := server.push(newRequest(t, "refs/tags/tree", zeroID, tree.id, append(test.objects, tree)...))

			require.Contains(t, result.Verdict.Message, test.expected, name)
			server.requireNoWrite()
		})
	}
}

// startInstanceAfterListing returns an instance that has synced only another repository.
func startInstanceAfterListing(t *testing.T, store objstore.Store) *instance {
	server := startInstance(t, store, ingest.Options{})
	_, err := server.repo.ReadFormerState(t.Context(), "test/other")
	require.NoError(t, err)
	return server
}

func TestCreationUploadsDuringItsFirstSync(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server := startInstanceAfterListing(t, store)
		first, startedAt := newSnapshot("first"), time.Now()
		server.updateRef(mainBranch, zeroID, first[0].id, first...)
		require.Less(t, time.Since(startedAt), 3*storeLatency, "sync and upload, slot")
	})
}

func TestPushThatOnlyResemblesACreationIsCommitted(t *testing.T) {
	for _, slotCount := range []int{1, 100} { // The window of its first upload ends between them.
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			first, writer := newSnapshot("first"), startInstance(t, store, ingest.Options{})
			for index := range slotCount {
				writer.updateRef(fmt.Sprint("refs/heads/", index), zeroID, first[0].id, first...)
			}
			unrelated := newSnapshot("unrelated")
			result := startInstanceAfterListing(t, store).updateRef(mainBranch, zeroID, unrelated[0].id, unrelated...)
			require.Equal(t, slotCount+1, result.State.Refs.Len())
			_, err := store.Get(t.Context(), result.Pack.Key, objstore.Range{})
			require.NoError(t, err)
		})
	}
}
