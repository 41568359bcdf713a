package uploadpack_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/packreader"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// requireValidPack pushes pack, which must hold what want adds to base, so that ingest hashes each object.
func (b *busyRepository) requireValidPack(received response, want, base repogen.Version) {
	require.Equal(b.t, want.Counts.Full-base.Counts.Full, received.countObjects(b.t))
	push := gitclient.PushRequest{Pack: received.pack, Updates: []gitclient.RefUpdate{{Name: "refs/heads/copy", New: want.ID}}}
	require.Zero(b.t, b.tryPush(b.writer, push).Verdict)
}

// cacheReplacedUploads makes the follower of a quiet repository send a branch with 3 assets, and then merges the uploads of that.
// base differs from that of the first fetch, whose plan is cached.
func cacheReplacedUploads(t *testing.T, assetSize int) (b *busyRepository, base, tip repogen.Version, uploads []*repostate.Pack) {
	b = newBusyRepository(t, 1, packReadLatency)
	versions := b.pushBranch("topic", b.generated.GetHeadVersion(), 3, assetSize)
	measureFetch(t, fetchWithV2, b.follower, versions[3], versions[0])
	return b, versions[1], versions[3], b.mergeUploads()
}

func TestLargeBlobsAreNotReadAgainAfterTheirPackIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const assetSize = 1 << 20
		b, base, tip, uploads := cacheReplacedUploads(t, assetSize)
		for _, upload := range uploads {
			require.NoError(t, b.store.Delete(t.Context(), upload.Key))
		}
		b.follower.packReads.Reset()

		received, err := fetchWithV2(t, b.follower, tip.ID, base.ID)

		require.NoError(t, err)
		assert.Less(t, b.follower.packReads.GetStats().BytesRead, int64(assetSize/2))
		b.requireValidPack(received, tip, base)
	})
}

func TestEvictedCopyIsNotReadFromItsReplacedPack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, base, tip, uploads := cacheReplacedUploads(t, 256<<10)
		b.follower.repo.DiscardCachedPacks(uploads)

		reads := measureFetch(t, fetchWithV2, b.follower, tip, base)

		isUpload := repostate.NewKeySet(uploads)
		assert.False(t, slices.ContainsFunc(reads.Requests, func(read objstore.Request) bool { return isUpload[read.Key] }))
	})
}

func TestResponseContinuesInTheLivePacksAfterItsCachedCopiesAreLost(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*busyRepository){
		"quiet repository": func(*busyRepository) {},
		"warm index that lacks the uploads": func(b *busyRepository) {
			b.submit(repostate.Operation{Fence: &repostate.Fence{Floor: b.readState(b.writer).Slot}})
			b.addTreeCache()
			b.warmIndex()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				b, base, tip, uploads := cacheReplacedUploads(t, packreader.MaxBufferedEntryBytes+1) // The writer does not read such an entry ahead.
				prepare(b)
				writer := faultInjectingWriter{minSize: 1 << 20, injectFault: func() {
					b.follower.repo.DiscardCachedPacks(uploads)
					for _, upload := range uploads {
						require.NoError(t, b.store.Delete(t.Context(), upload.Key))
					}
					b.follower.packReads.Reset()
				}}
				request := encodeFetch(object.SHA1, fmt.Sprintf("thin-pack\nofs-delta\nwant %s\nhave %s\n", tip.ID, base.ID))

				require.NoError(t, b.follower.UploadPack.ServeStateless(t.Context(), b.follower.repo, requestV2, strings.NewReader(request), &writer))

				isUpload := repostate.NewKeySet(uploads)
				assert.True(t, slices.ContainsFunc(b.follower.packReads.GetStats().Requests, func(read objstore.Request) bool { return isUpload[read.Key] }))
				b.requireValidPack(decodeResponse(t, writer.output.Bytes()), tip, base)
			})
		})
	}
}

func TestCheckoutReadsNoUploadThatHoldsOnlyDeltaBases(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		b.addTreeCache()
		const pushCount = 12
		versions := b.pushBranch("topic", b.generated.GetHeadVersion(), pushCount, 0)
		isUpload := repostate.NewKeySet(b.mergeUploads())
		b.follower.packReads.Reset()

		_, err := sendRequest(t, b.follower.UploadPack, b.follower.repo, requestV2,
			encodeFetch(object.SHA1, fmt.Sprintf("ofs-delta\nfilter blob:none\ndeepen 1\nwant %s\ndone\n", versions[pushCount].ID)))

		require.NoError(t, err)
		reads := slices.DeleteFunc(b.follower.packReads.GetStats().Requests, func(read objstore.Request) bool { return !isUpload[read.Key] })
		assert.Len(t, reads, 1)
	})
}

// addTreeCache commits a layer with the tree of the default branch.
func (b *busyRepository) addTreeCache() {
	repo, state := b.writer.Repositories.Open(busyName), b.readState(b.writer)
	plan := layers.NewPlan(state, 0, time.Now())
	options := layers.Options{Options: repack.Options{Concurrency: 1, MemoryLimit: 16 << 20}, MaxBytes: 1 << 30, MaxPackBytes: 1 << 30}
	require.NoError(b.t, layers.Build(b.t.Context(), repo.OpenObjects(state), &plan, options, func(output *repack.Result) error {
		output.Pack.Key, output.Pack.Base = keys.GetPackKey(busyName, state.Slot, [sha256.Size]byte{}), state.Slot
		plan.Layer.Packs = append(plan.Layer.Packs, output.Pack)
		return b.store.Put(b.t.Context(), output.Pack.Key, output.NewReader())
	}))
	b.submit(plan.NewOperation(&plan.Layer))
	b.readState(b.follower.Node)
}
