package repoadmin_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/commit"
)

// emptyPageStore starts each listing with a page that has only a token.
type emptyPageStore struct{ objstore.Store }

func (s emptyPageStore) List(ctx context.Context, query objstore.ListQuery) (objstore.ListPage, error) {
	const firstToken = "first page"
	switch query.PageToken {
	case "":
		return objstore.ListPage{NextPageToken: firstToken}, nil
	case firstToken:
		query.PageToken = ""
	}
	return s.Store.List(ctx, query)
}

func TestStalledRequestContinuesAfterAnEmptyPage(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
		server, err := node.New(emptyPageStore{store}, node.Options{})
		require.NoError(t, err)
		defer server.Close()
		time.Sleep(time.Minute)
		stalled := instance{admin: server.Admin.WithRequest(commit.Request{Precondition: commit.Precondition{ArrivedAt: time.Now()}})}
		time.Sleep(time.Minute)
		require.NoError(t, newDeleteRequest(sourceName)(t.Context(), stalled))
	})
}
