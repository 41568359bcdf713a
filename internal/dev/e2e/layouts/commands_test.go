package layouts

import (
	"context"
	"io"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/maintenance/verify"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/repoimport"
)

func (s *schedule) importCommits() {
	branch, job := s.history.getDefaultBranch(), s.newNode(s.store, true)
	defer job.Close()
	s.history.addCommits(branch, branch, 100)
	importer := repoimport.Importer{
		Ingester: job.Ingester, Repository: job.Repositories.Open(s.name), Progress: io.Discard,
		OpenSource: func() (*repoimport.Source, error) { return repoimport.OpenSource(s.t.Context(), s.history.Directory) },
		BatchLimit: repack.SegmentLimit{ObjectCount: 100, ByteCount: 1 << 20}, OnBatch: func(int) {},
	}
	_, err := importer.Run(s.t.Context())
	require.NoError(s.t, err)
}

// restoreBackup continues under a new name, and deletes the former one.
func (s *schedule) restoreBackup() {
	backupStore, job := objstore.NewMemory(), s.newNode(s.store, false)
	defer job.Close()
	captured, err := capture.Create(s.t.Context(), s.store, backupStore, capture.Options{
		ExportRevocations: func(context.Context, objstore.Store) ([]byte, error) { return nil, nil },
	})
	require.NoError(s.t, err)
	require.Empty(s.t, captured.Problems)
	_, err = restore.RestoreRepository(s.t.Context(), backupStore, restore.RepositoryOptions{
		Name: s.name, Target: job.Repositories.Open(s.name + "x"), TargetStore: s.store, Maintainer: job.Maintainer,
	})
	require.NoError(s.t, err)
	s.callAPI(http.MethodDelete, string(s.name), nil)
	s.formerNames, s.name = append(s.formerNames, s.name), s.name+"x"
}

// repairLostSlot deletes a recent slot. It stores the slot again if a repair would need an operator's decision.
func (s *schedule) repairLostSlot() {
	s.stopBackgroundJobs()
	lastSlot, job := s.readState().Slot, s.newNode(s.store, false)
	defer job.Close()
	if lastSlot < 2 {
		return
	}
	key := keys.GetSlotKey(s.name, lastSlot-1-s.random.Uint64N(min(lastSlot-1, 6)))
	content, err := s.store.Get(s.t.Context(), key, objstore.Range{})
	require.NoError(s.t, err)
	require.NoError(s.t, s.store.Delete(s.t.Context(), key))
	plan, err := repair.NewPlan(s.t.Context(), s.store, job.Logs, s.name, nil)
	if err != nil || plan.IsAmbiguous() {
		s.t.Log("no unambiguous repair:", err)
		require.NoError(s.t, s.store.Create(s.t.Context(), key, content))
		return
	}
	require.NoError(s.t, plan.CheckClosure(s.t.Context(), verify.Options{Store: s.store, Logs: job.Logs, Objects: job.Objects}))
	require.NoError(s.t, plan.Execute(s.t.Context()))
}
