package clonepack_test

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/service/clonepack"
)

func TestPackLargerThanTheSpoolIsOffered(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 100}}})
		s.packs = clonepack.NewService(clonepack.Options{Store: s.Recorder, Signer: keySigner{}, Clock: s.Node.Clock, MinRepositorySize: 1, Budget: budget})
		defer s.packs.Close()

		offer := s.createDemand(secretCommit)

		require.NotNil(t, offer)
		data, err := s.store.Get(t.Context(), offer.URL, objstore.Range{})
		require.NoError(t, err)
		indexed, err := pack.Index(t.Context(), bytes.NewReader(data), pack.IndexOptions{})
		require.NoError(t, err)
		defer indexed.Spool.Close()
		assert.Len(t, indexed.Entries, 6)
		maintenancetest.RequireIntact(t, s.store, project)
	})
}

func TestPackLargerThanTheSpoolLeavesMostOfItToPushes(t *testing.T) {
	runOnServer(t, func(t *testing.T, s *server) {
		budget := admission.NewBudget(admission.BudgetOptions{Pools: map[admission.Resource]admission.PoolOptions{admission.Disk: {Capacity: 100}}})
		var heldBytes atomic.Int64
		store := objstore.Intercept(s.Recorder, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if request.Kind == objstore.KindPut {
				heldBytes.CompareAndSwap(0, budget.GetPools()[admission.Disk].GetUsage().Held)
			}
			return send(ctx)
		})
		s.packs = clonepack.NewService(clonepack.Options{Store: store, Signer: keySigner{}, Clock: s.Node.Clock, MinRepositorySize: 1, Budget: budget})
		defer s.packs.Close()

		require.NotNil(t, s.createDemand(secretCommit))

		assert.Positive(t, heldBytes.Load())
		assert.LessOrEqual(t, heldBytes.Load(), int64(50))
	})
}
