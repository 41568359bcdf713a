package clonepack_test

import (
	"bytes"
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
