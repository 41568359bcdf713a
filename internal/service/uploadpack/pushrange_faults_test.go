package uploadpack_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
)

// faultInjectingWriter calls injectFault once, when the response has reached minSize bytes.
type faultInjectingWriter struct {
	output      bytes.Buffer
	minSize     int
	injectFault func()
}

func (w *faultInjectingWriter) Write(data []byte) (int, error) {
	if w.output.Len()+len(data) >= w.minSize && w.injectFault != nil {
		w.injectFault()
		w.injectFault = nil
	}
	return w.output.Write(data)
}

func TestResponseContinuesInTheLivePacksAfterItsUploadsAreDeleted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		versions := b.pushBranch("topic", b.generated.GetHeadVersion(), 4, 6<<20) // That exceeds the writer's read-ahead.
		base, tip, uploads := versions[0], versions[4], b.mergeUploads()
		live := b.readState(b.writer).Packs
		hasReadMergedPack := func() bool {
			return slices.ContainsFunc(b.follower.packReads.GetStats().Requests, func(read objstore.Request) bool { return read.Key == live[len(live)-1].Key })
		}
		writer := faultInjectingWriter{minSize: 1 << 20, injectFault: func() {
			require.False(t, hasReadMergedPack())
			b.follower.repo.DiscardCachedPacks(uploads)
			for _, upload := range uploads {
				require.NoError(t, b.store.Delete(t.Context(), upload.Key))
			}
		}}
		request := encodeFetch(object.SHA1, fmt.Sprintf("thin-pack\nofs-delta\nwant %s\nhave %s\n", tip.ID, base.ID))

		require.NoError(t, b.follower.UploadPack.ServeStateless(t.Context(), b.follower.repo, requestV2, strings.NewReader(request), &writer))

		received := decodeResponse(t, writer.output.Bytes())
		require.Equal(t, tip.Counts.Full-base.Counts.Full, received.countObjects(t))
		require.True(t, hasReadMergedPack())
		push := gitclient.PushRequest{Pack: received.pack, Updates: []gitclient.RefUpdate{{Name: "refs/heads/copy", New: tip.ID}}}
		require.Zero(t, b.tryPush(b.writer, push).Verdict, "the response is a valid pack")
	})
}

// The follower has indexed a push whose slot the store then loses. Another push reuses that slot, and a checkpoint follows.
func TestUploadOfALostSlotIsNotBuiltOnAfterACheckpoint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newBusyRepository(t, manyPackCount, packReadLatency)
		readBucket := func() map[string][]byte {
			time.Sleep(time.Minute) // The writer finishes its checkpoints.
			contents := map[string][]byte{}
			for info, err := range objstore.ListAll(t.Context(), b.store, objstore.ListQuery{}) {
				require.NoError(t, err)
				contents[info.Key], err = b.store.Get(t.Context(), info.Key, objstore.Range{})
				require.NoError(t, err)
			}
			return contents
		}
		earlier := readBucket()
		lost, follower := b.pushBranch("lost", b.generated.GetHeadVersion(), 1, 0)[1], b.follower
		for key, content := range readBucket() {
			if earlier[key] == nil {
				require.NoError(t, b.store.Delete(t.Context(), key))
			} else if !bytes.Equal(earlier[key], content) {
				require.NoError(t, b.store.Put(t.Context(), key, objstore.NewBody(earlier[key])))
			}
		}
		b.follower, b.writer = nil, b.startNode(b.store)
		b.pushBranch("other", b.generated.GetHeadVersion(), 40, 0)
		require.NoError(t, b.writer.Repositories.Open(busyName).Log.Settle(t.Context()))

		_, err := follower.repo.Log.ReadState(t.Context(), repolog.Fresh)
		require.ErrorContains(t, err, "it has lost slot")
		result := b.tryPush(follower.Node, gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: "refs/heads/copy", New: lost.ID}}})
		require.Contains(t, result.Verdict.Message, "missing necessary objects")
	})
}
