package mergequeue_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/archive"
	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/restore"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/transport/auth/revocation"
)

// queueThreeBranches leaves the first entry merged, the second without a result, and the third passed.
func (s *server) queueThreeBranches() []string {
	ids := []string{s.queueBranch("a"), s.queueBranch("b"), s.queueBranch("c")}
	s.reportCandidates("success", ids[0], ids[2])
	return ids
}

// requireQueueContinues lands the open entries of queueThreeBranches through a new instance.
func requireQueueContinues(t *testing.T, store objstore.Store, ids []string) {
	s := startServer(t, store)
	require.Equal(t, []string{"merged", "testing", "testing"}, s.listStates(ids...))
	s.reportCandidates("success", ids[1])
	require.Equal(t, []string{"a", "b", "c", "file"}, s.listFiles(s.readRef(mainRef)))
	maintenancetest.RequireIntact(t, store, testRepository)
}

func TestBackupHasTheQueueOfABucketAndNotThatOfOneRepository(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		ids, backup, target := s.queueThreeBranches(), objstore.NewMemory(), objstore.NewMemory()
		_, err := capture.Create(t.Context(), s.store, backup, capture.Options{Source: archive.Source{URL: "s3://source"}, ExportRevocations: revocation.ExportList})
		require.NoError(t, err)
		_, err = restore.RestoreBucket(t.Context(), backup, target, restore.BucketOptions{
			Revocations: restore.Revocations{Export: revocation.ExportList, Import: revocation.NewListImporter(new(objstore.Clock)), Covers: revocation.CoversList},
			OpenSource:  func(context.Context, archive.Source) (objstore.Store, error) { return s.store, nil },
		})
		require.NoError(t, err)
		requireQueueContinues(t, target, ids)

		for range 2 { // The second call resumes the first.
			_, err = restore.RestoreRepository(t.Context(), backup, restore.RepositoryOptions{
				Name: s.name, Target: s.Open("acme/copy"), TargetStore: s.Node.Store, Maintainer: s.Maintainer,
			})
			require.NoError(t, err)
		}
		assert.Empty(t, s.Sync("acme/copy").Queues)
		assert.Equal(t, 4, s.Sync("acme/copy").Refs.Len())
	})
}

func TestRepairOfEachLostSlotKeepsTheQueue(t *testing.T) {
	for lostSlot, lastSlot := uint64(1), uint64(2); lostSlot < lastSlot && !t.Failed(); lostSlot++ {
		runWithQueue(t, func(t *testing.T, s *server) {
			t.Logf("lost slot %d", lostSlot)
			ids := s.queueThreeBranches()
			lastSlot = s.Sync(s.name).Slot
			s.Stop()
			require.NoError(t, s.store.Delete(t.Context(), keys.GetSlotKey(s.name, lostSlot)))
			plan, err := repair.NewPlan(t.Context(), s.store, startServer(t, s.store).Node.Logs, s.name, nil)
			require.NoError(t, err)
			require.Empty(t, plan.Ambiguous)
			require.NoError(t, plan.Execute(t.Context()))
			requireQueueContinues(t, s.store, ids)
		})
	}
}

func TestRecoveryOfACopyKeepsTheQueue(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		ids := s.queueThreeBranches()
		s.Stop()
		maintenancetest.RequireRecover(t, s.store, recovery.Options{})
		requireQueueContinues(t, s.store, ids)
	})
}

func TestPurgeRemovesAQueuedSecretOnceItsSourceIsDeleted(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		source := s.pushBranch("secret", "a")
		withdrawn, later := s.addEntry(s.newRequest("secret")), s.queueBranch("b")
		s.Push(s.name, "secret", source, maintenancetest.Commit{})
		time.Sleep(settleTime)
		_, err := startServer(t, s.store).Purge(t.Context(), s.name, []object.ID{source.BlobID}, maintenance.Observer{})
		require.NoError(t, err)
		require.False(t, s.HasObject(s.name, source.BlobID))
		s.reportCandidates("success", later)
		require.Equal(t, []string{"canceled", "merged"}, s.listStates(withdrawn, later))
	})
}

func TestRefusedBuildEndsOnlyItsEntry(t *testing.T) {
	runWithQueue(t, func(t *testing.T, s *server) {
		s.Node.Queues.Close()
		var ids []string
		for _, branch := range []string{"a", "oversized", "b"} {
			s.pushBranch(branch, branch)
			request := s.newRequest(branch)
			request.Message = strings.Repeat(branch, 200)
			ids = append(ids, s.addEntry(request))
		}
		limits := ingest.Limits{Limits: pack.Limits{MaxObjectSize: 1000}, MaxCommandCount: 1}
		s.Instance = maintenancetest.StartInstanceWithOptions(t, s.store, node.Options{Ingest: ingest.Options{Limits: limits}})
		s.Node.Queues.WatchQueues(s.name, s.Sync(s.name))
		time.Sleep(time.Minute)
		s.reportCandidates("success", ids[0], ids[2])
		require.Equal(t, []string{"merged", "conflict", "merged"}, s.listStates(ids...))
		require.Contains(t, s.getEntry(ids[1]).Reason, "1000")
	})
}

func TestUnreadableForkDelaysOnlyLaterEntriesUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isForkUnreadable atomic.Bool
		s := startServer(t, objstore.Intercept(objstore.NewMemory(), func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if isForkUnreadable.Load() && strings.Contains(request.Key, "agent/fork") {
				return objstore.Response{}, errors.New("injected fault")
			}
			return send(ctx)
		}))
		s.createRepository()
		fork := *s
		fork.name = "agent/fork"
		s.Fork(s.name, fork.name)
		fork.pushBranch("b", "b")
		ids := []string{s.queueBranch("a"), s.addEntry(fork.newRequest("b")), s.queueBranch("c")}
		isForkUnreadable.Store(true)
		s.reportCandidates("success", ids[2], ids[1], ids[0])
		require.Equal(t, []string{"merged", "testing", "testing"}, s.listStates(ids...))
		time.Sleep(time.Hour + time.Minute)
		s.reportCandidates("success", ids[2])
		require.Equal(t, []string{"merged", "canceled", "merged"}, s.listStates(ids...))
	})
}
