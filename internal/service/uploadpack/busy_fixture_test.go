package uploadpack_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack/packtest"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const busyName = "acme/busy"

// busyRepository is a segment and many packs without a filter, as after hours of pushes. No instance compacts it.
type busyRepository struct {
	t         testing.TB
	store     objstore.Store
	latency   time.Duration
	generated *repogen.Repository
	writer    *node.Node
	// follower applies every slot, and has read no pack.
	follower *recordedNode
	// pushed holds the uploads that mergeUploads has not replaced yet.
	pushed []*repostate.Pack
}

// recordedNode is an instance whose reads of packs are delayed and counted.
type recordedNode struct {
	*node.Node
	repo      *repository.Repository
	packReads *storetest.Recorder
}

// packReadStore sends the reads of packs to packReads.
type packReadStore struct {
	objstore.Store
	packReads objstore.Store
}

func (s packReadStore) Get(ctx context.Context, key string, part objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, keys.UploadsRoot) || strings.HasPrefix(key, keys.PacksRoot) {
		return s.packReads.Get(ctx, key, part)
	}
	return s.Store.Get(ctx, key, part)
}

func newBusyRepository(t testing.TB, mergedCount int, latency time.Duration) *busyRepository {
	shape, err := repogen.GetShape("default")
	require.NoError(t, err)
	shape.ObjectCount, shape.FileCount, shape.BranchCount = 1500, 150, 1
	b := &busyRepository{t: t, store: objstore.NewMemory(), latency: latency}
	b.generated, err = repogen.Generate(shape, 1)
	require.NoError(t, err)
	b.writer = b.startNode(b.store)
	b.push(b.generated.GetImportRequest())
	b.collect(maintenance.Policy{Exhaustive: true, Retention: time.Hour})
	b.addCopies(storedpack.MaxFilteredObjects+1, mergedCount)
	b.pushed, b.follower = nil, b.startRecordedNode()
	return b
}

func (b *busyRepository) startNode(store objstore.Store) *node.Node {
	started, err := node.New(store, node.Options{})
	require.NoError(b.t, err)
	b.t.Cleanup(started.Close)
	return started
}

// startRecordedNode returns an instance that has the current state.
func (b *busyRepository) startRecordedNode() *recordedNode {
	recorder := storetest.NewRecorder(b.store, b.latency)
	started := b.startNode(packReadStore{b.store, recorder})
	recorded := &recordedNode{Node: started, repo: started.Repositories.Open(busyName), packReads: recorder}
	b.readState(recorded.Node)
	return recorded
}

func (b *busyRepository) readState(instance *node.Node) *repostate.State {
	state, err := instance.Repositories.Open(busyName).Log.ReadState(b.t.Context(), repolog.Fresh)
	require.NoError(b.t, err)
	return state
}

func (b *busyRepository) collect(policy maintenance.Policy) {
	_, err := b.writer.Maintainer.Collect(b.t.Context(), busyName, policy, maintenance.Observer{})
	require.NoError(b.t, err)
}

func (b *busyRepository) submit(operation repostate.Operation) {
	operation.ValidatedAt = b.readState(b.writer).Slot
	result, err := b.writer.Repositories.Open(busyName).Log.Submit(b.t.Context(), operation, nil)
	require.NoError(b.t, err)
	require.Equal(b.t, repostate.Verdict{}, result.Verdict)
}

func (b *busyRepository) tryPush(instance *node.Node, push gitclient.PushRequest) repolog.Result {
	var request ingest.Request
	if push.Pack != nil {
		request.Pack = bytes.NewReader(push.Pack)
	}
	for _, update := range push.Updates {
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: update.Name, Old: update.Old, New: update.New})
	}
	result, err := instance.Ingester.Push(b.t.Context(), instance.Repositories.Open(busyName), request)
	require.NoError(b.t, err)
	return result
}

func (b *busyRepository) push(push gitclient.PushRequest) repolog.Result {
	result := b.tryPush(b.writer, push)
	require.True(b.t, result.Verdict.IsAccepted(), result.Verdict)
	if result.Pack != nil {
		b.pushed = append(b.pushed, result.Pack)
	}
	if b.follower != nil {
		b.readState(b.follower.Node)
	}
	return result
}

// addCopies pushes packCount equal packs of objectCount blobs.
func (b *busyRepository) addCopies(objectCount, packCount int) {
	var builder packtest.Builder
	for index := range objectCount {
		builder.AddObject(object.TypeBlob, fmt.Append(nil, index))
	}
	prefix, blob := fmt.Sprint("refs/copies/", b.readState(b.writer).Slot, "/"), object.SHA1.HashObject(object.TypeBlob, []byte("0"))
	first := b.push(gitclient.PushRequest{Pack: builder.BuildPack(), Updates: []gitclient.RefUpdate{{Name: prefix + "0", New: blob}}})
	content, err := b.store.Get(b.t.Context(), first.Pack.Key, objstore.Range{Length: first.Pack.Size})
	require.NoError(b.t, err)
	var submissions sync.WaitGroup
	for index := 1; index < packCount; index++ {
		submissions.Go(func() {
			result, err := b.writer.Repositories.Open(busyName).Log.Submit(b.t.Context(), repostate.Operation{
				ValidatedAt: first.Slot, Pack: &repostate.Pack{Size: first.Pack.Size, ObjectCount: first.Pack.ObjectCount, Summary: first.Pack.Summary},
				Push: &repostate.Push{Updates: []repostate.RefUpdate{{Name: fmt.Sprint(prefix, index), New: blob}}},
			}, objstore.NewBody(content))
			assert.True(b.t, err == nil && result.Verdict.IsAccepted(), "%v %v", err, result.Verdict)
		})
	}
	submissions.Wait()
}

// pushBranch creates a branch on base with pushCount pushes, each with an asset of assetSize. It returns base, and then each value.
func (b *busyRepository) pushBranch(name string, base repogen.Version, pushCount, assetSize int) []repogen.Version {
	agent, versions, oldID := b.generated.NewAgent(1, name), []repogen.Version{base}, object.ID{}
	agent.AssetSize = assetSize
	for range pushCount {
		next, err := agent.CreateCommit(versions[len(versions)-1])
		require.NoError(b.t, err)
		b.push(next.GetRequest("refs/heads/"+name, oldID))
		versions, oldID = append(versions, next.Version), next.ID
	}
	return versions
}

// mergeUploads replaces the uploads since its last call by one pack, and returns them.
func (b *busyRepository) mergeUploads() (replaced []*repostate.Pack) {
	repo, state, isPushed := b.writer.Repositories.Open(busyName), b.readState(b.writer), repostate.NewKeySet(b.pushed)
	replaced, b.pushed = slices.DeleteFunc(slices.Clone(state.Packs), func(live *repostate.Pack) bool { return !isPushed[live.Key] }), nil
	output, err := repack.MergePacks(b.t.Context(), repo.OpenObjects(state), replaced, repack.Options{})
	require.NoError(b.t, err)
	defer output.Close()
	operation := repostate.Operation{ValidatedAt: state.Slot, Pack: output.Pack, Replace: &repostate.Replace{Inputs: slices.Collect(maps.Keys(isPushed))}}
	result, err := repo.Log.Writer.SubmitDurable(b.t.Context(), operation, output.NewReader())
	require.NoError(b.t, err)
	require.True(b.t, result.Verdict.IsAccepted(), result.Verdict)
	b.readState(b.follower.Node)
	return replaced
}
