package burstmodel

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/process/ctxtime"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/blockcache"
	"github.com/veltrane/packlog/internal/repository/odb/storedpack"
)

func TestColdPushReadsOnlyItsBasesIfTheEntriesOfTheHintAreLate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ entriesDelay, expectedValidation time.Duration }{
		{0, roundTrip},
		{roundTrip / 2, roundTrip + roundTrip/2},
		{time.Minute, 2*roundTrip + roundTrip/4},
	} {
		t.Run(fmt.Sprint(test.entriesDelay), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const maxBaseBytes = 8 * blockcache.BlockSize
				c := newCluster(t, 0)
				var packBytes atomic.Int64
				var isCanceled atomic.Bool
				store := objstore.Intercept(storetest.NewRecorder(c.memory, roundTrip), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
					response, err := send(ctx)
					if strings.HasPrefix(request.Key, keys.PacksRoot) {
						packBytes.Add(int64(len(response.Data)))
					}
					if request.Key == tipHintKey && len(response.Data) > 0 && !strings.HasPrefix(string(response.Data), "PLTH") && !ctxtime.Sleep(ctx, test.entriesDelay) {
						isCanceled.Store(true)
						return objstore.Response{}, ctx.Err()
					}
					return response, err
				})
				push, err := c.repository.NewAgent(1, "agent").CreateCommit(c.repository.GetHeadVersion())
				require.NoError(t, err)

				validation := c.sendPush(c.newNode(store, false), push.GetRequest("refs/heads/new", object.ID{}))

				assert.InDelta(t, test.expectedValidation, validation, float64(time.Millisecond))
				assert.Equal(t, test.entriesDelay == time.Minute, isCanceled.Load())
				assert.LessOrEqual(t, packBytes.Load(), int64(maxBaseBytes))
				packs := (&agedCluster{cluster: c}).readState().Packs
				summary, err := storedpack.ParseSummary(packs[len(packs)-1].Summary)
				require.NoError(t, err)
				assert.NotNil(t, summary.Graph, "the upload has the change list of its commit")
			})
		})
	}
}

func TestUpdatesOfTheDefaultBranchRewriteOnlyTheHintOfTheirUploads(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newLayeredCluster(t)
		bytesByKey := map[string]*atomic.Int64{}
		for _, key := range keys.ListHintKeys(repositoryName) {
			bytesByKey[key] = new(atomic.Int64)
		}
		writer := c.newNode(objstore.Intercept(c.memory, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if byteCount := bytesByKey[request.Key]; byteCount != nil && request.Kind == objstore.KindPut {
				byteCount.Add(request.Size)
			}
			return send(ctx)
		}), true)

		c.advanceHead(writer, 7)

		assert.Zero(t, bytesByKey[tipHintKey].Load())
		assert.Zero(t, bytesByKey[keys.GetHintKey(repositoryName, keys.LayersHint)].Load())
		assert.Positive(t, bytesByKey[keys.GetHintKey(repositoryName, keys.UploadsHint)].Load())
	})
}
