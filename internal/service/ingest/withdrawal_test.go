package ingest_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestDeletionBesideAnAnnotatedTagFencesMergesAlsoAfterItsClientHasGone(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		ctx, disconnect := context.WithCancel(t.Context())
		defer disconnect()
		var fenceErrors []error
		server := startInstance(t, store, ingest.Options{
			FenceWithdrawnSources: func(ctx context.Context, _ *repository.Repository, _ *repostate.State, _ []repostate.RefUpdate) error {
				disconnect()
				fenceErrors = append(fenceErrors, ctx.Err())
				return nil
			},
		})
		base := newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		server.updateRef(topicBranch, object.ID{}, base[0].id)
		server.submitOperation(repostate.Operation{Configure: &repostate.Configure{RefRules: []repostate.RefRule{{Pattern: "refs/heads/other/*", ExpireAfterSeconds: 3600}}}})
		tag := newObject(object.TypeTag, fmt.Appendf(nil, "object %s\ntype commit\ntag v1\ntagger T <t@example.com> 1 +0000\n\nv1\n", base[0].id))
		request := newRequest(t, "refs/tags/v1", object.ID{}, tag.id, tag)
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: topicBranch, Old: base[0].id})

		result, err := server.service.Push(ctx, server.repo, request)

		require.NoError(t, err)
		require.Zero(t, result.Verdict)
		assert.Equal(t, []error{nil}, fenceErrors)
	})
}
