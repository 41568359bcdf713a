package advertise_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
)

func TestWritableRefsLoadDuringTheSync(t *testing.T) {
	t.Parallel()
	for _, isTableFirst := range []bool{true, false} { // Replies of the same instant would have a random order.
		checkRefsLoadDuringTheSync(t, isTableFirst)
	}
}

func checkRefsLoadDuringTheSync(t *testing.T, isTableFirst bool) {
	synctest.Test(t, func(t *testing.T) {
		const name, roundTrip = "acme/web", 50 * time.Millisecond
		store := objstore.Intercept(openColdNode(t, name).Store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if _, isTable := keys.ParseRefTableKey(request.Key); isTable != isTableFirst {
				time.Sleep(time.Millisecond)
			}
			return send(ctx)
		})
		server, err := node.New(storetest.NewRecorder(store, roundTrip), node.Options{})
		require.NoError(t, err)
		defer server.Close()
		repo := server.Repositories.Open(name)
		state, err := repo.SyncExisting(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, state.ListUnloadedBlocks(repostate.NewPrefixRange("refs/heads/500-")))
		time.Sleep(roundTrip)

		startedAt := time.Now()
		response, err := server.ReceivePack.Advertise(t.Context(), repo, advertise.Client{}, []string{"refs/heads/500-*"})

		require.NoError(t, err)
		assert.Less(t, time.Since(startedAt), 2*roundTrip)
		_, err = response.WriteTo(io.Discard)
		require.NoError(t, err)
	})
}
