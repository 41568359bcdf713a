package backup_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/backup/capture"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func (f *fixture) deleteLFSObject(name reponame.Name, content string) {
	deletePrefix(f.t, f.source, fmt.Sprintf("%s%x", keys.GetLFSPrefix(name, 1), sha256.Sum256([]byte(content))))
}

// deleteForkedRepository deletes project, of whose two Git LFS objects the fork has inherited only the first.
func (f *fixture) deleteForkedRepository() {
	f.pushBranch(project, "main")
	f.addLFSObject(project, "inherited")
	f.forkRepository(project, fork)
	f.addLFSObject(project, "later")
	f.deleteRepository(project)
}

func TestLostLFSObjectIsReportedOnlyWhileARepositoryMayHaveIt(t *testing.T) {
	for remedy, endDeletion := range map[string]func(*fixture){
		"recovery": func(f *fixture) { maintenancetest.RequireRecover(f.t, f.source, recovery.Options{}) },
		"expiry":   func(f *fixture) { f.RequireCollect(project, purgePolicy) },
	} {
		t.Run(remedy, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.deleteForkedRepository()
				f.deleteLFSObject(project, "later")
				require.Equal(t, []reponame.Name{project}, listProblemNames(f.createDamagedSnapshot().Problems))
				endDeletion(f)
				f.createSnapshot()
				result, err := f.tryCreate(f.source, func(options *capture.Options) { options.Full = true })
				require.NoError(t, err)
				require.Empty(t, result.Problems)
				require.Empty(t, f.verifySnapshot(check.Options{}))
				newFixture(t, f.restoreSnapshot(0), nil).requireLFSObjects(fork, 1)
			})
		})
	}
}

func TestLostLFSObjectThatOnlyAForkHasIsReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.deleteForkedRepository()
		f.RequireCollect(project, purgePolicy)
		f.deleteLFSObject(project, "inherited")
		require.Equal(t, []reponame.Name{fork, project}, listProblemNames(f.createDamagedSnapshot().Problems))
	})
}

func TestLFSObjectThatARecoveryHasDroppedFromARenamedRepositoryIsNotReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.pushBranch(project, "main")
		f.addLFSObject(project, "kept")
		f.addLFSObject(project, "lost")
		f.renameRepository(project, renamed)
		f.renameRepository(renamed, fork)
		recovered := f.newColdCopy()
		recovered.deleteLFSObject(project, "lost")
		maintenancetest.RequireRecover(t, recovered.source, recovery.Options{})
		recovered.createSnapshot()
		recovered.requireCurrentSnapshot()
	})
}

func TestLostLFSObjectIsReportedWhileTheLogOfItsHolderIsDamaged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.deleteForkedRepository()
		f.pushBranch(fork, "topic")
		f.RequireCollect(project, purgePolicy)
		f.deleteLFSObject(project, "inherited")
		f.deleteSlot(fork, 1)
		require.Equal(t, []reponame.Name{fork, project}, listProblemNames(f.createDamagedSnapshot().Problems))
	})
}

func TestLostLFSObjectThatADamagedHolderHasNotInheritedIsNotReported(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.deleteForkedRepository()
		f.deleteLFSObject(project, "later")
		f.createDamagedSnapshot()
		f.pushBranch(fork, "lost")
		f.pushBranch(fork, "kept")
		f.RequireCollect(project, purgePolicy)
		f.deleteSlot(fork, 2)
		require.Equal(t, []reponame.Name{fork}, listProblemNames(f.createDamagedSnapshot().Problems))
	})
}
