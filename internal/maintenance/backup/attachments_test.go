package backup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/backup/check"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/maintenance/purge"
	"github.com/veltrane/packlog/internal/maintenance/recovery"
	"github.com/veltrane/packlog/internal/maintenance/repair"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/odb/attachment"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestBackupHasTheAttachmentsThatAForkHasInherited(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.PushAttachments(project, "topic")
		f.forkRepository(project, fork)
		f.RequireCollect(project, zeroGrace)
		f.createSnapshot()
		f.requireCurrentSnapshot()

		_, err := f.restoreRepository(t.Context(), fork, other)
		require.NoError(t, err)
		assert.Subset(t, maintenancetest.ListKeys(t, f.source, keys.GetPrefix(keys.PacksRoot, other)), f.ListAttachmentKeys(other))
		deletePrefix(t, f.source, keys.GetPrefix(keys.UploadsRoot, project))
		maintenancetest.RequireIntact(t, f.source, other)
	})
}

func TestSnapshotReportsALostAttachment(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.PushAttachments(project, "topic")
		lostKey := f.ListAttachmentKeys(project)[0]
		require.NoError(t, f.source.Delete(t.Context(), lostKey))
		assert.Equal(t, []reponame.Name{project}, listProblemNames(f.createDamagedSnapshot().Problems))
		_, err := f.restoreRepository(t.Context(), project, other)
		require.ErrorContains(t, err, lostKey)
	})
}

func TestSnapshotKeepsTheAttachmentsOfAnOwnerThatTheSourceHasLost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.PushAttachments(project, "topic")
		f.createSnapshot()
		require.NoError(t, f.source.Delete(t.Context(), append(f.ListAttachmentKeys(project), f.Sync(project).Packs[0].Key)...))
		f.pushBranch(project, "later")
		f.createSnapshot()
		f.pruneBackup(1)
		f.restoreSnapshot(0)
	})
}

// attachmentHistory applies random maintenance to repositories with attachments.
type attachmentHistory struct {
	*fixture
	random *rand.Rand
	label  string
}

var attachmentActions = []func(h *attachmentHistory, name, freeName reponame.Name){
	(*attachmentHistory).attach, (*attachmentHistory).attach, (*attachmentHistory).attach,
	(*attachmentHistory).forkRepository, (*attachmentHistory).renameRepository, (*attachmentHistory).deleteAndRestore,
	(*attachmentHistory).collectWhileBusy, (*attachmentHistory).collectWhileBusy, (*attachmentHistory).collectWithZeroGrace,
	(*attachmentHistory).purgeBlob, (*attachmentHistory).repairLostSlot, (*attachmentHistory).restoreAs, (*attachmentHistory).restoreBucket,
	(*attachmentHistory).recoverBucket,
}

func TestAttachmentsSurviveRandomMaintenance(t *testing.T) {
	seedCount, err := strconv.Atoi(os.Getenv("BACKUP_SEEDS"))
	if err != nil {
		seedCount = defaultSeedCount
	}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithFixture(t, func(t *testing.T, f *fixture) {
				h := &attachmentHistory{fixture: f, random: rand.New(rand.NewPCG(seed, 0))}
				f.PushAttachments(randomNames[0], "first")
				for step := range 12 {
					h.runStep(step)
					requireAllIntact(t, f.source)
				}
				f.createSnapshot()
				f.requireCurrentSnapshot()
				h.requireNoGarbage()
			})
		})
	}
}

func (h *attachmentHistory) runStep(step int) {
	var names, freeNames []reponame.Name
	for _, name := range randomNames {
		if h.Sync(name).Exists() {
			names = append(names, name)
		} else {
			freeNames = append(freeNames, name)
		}
	}
	action, name, freeName := h.random.IntN(len(attachmentActions)), names[h.random.IntN(len(names))], reponame.Name("")
	if len(freeNames) > 0 {
		freeName = freeNames[h.random.IntN(len(freeNames))]
	}
	h.label = fmt.Sprint("step", step)
	h.t.Logf("%s: action %d (name %q, free name %q)", h.label, action, name, freeName)
	attachmentActions[action](h, name, freeName)
}

func (h *attachmentHistory) attach(name, _ reponame.Name) { h.PushAttachments(name, h.label) }

func (h *attachmentHistory) forkRepository(name, freeName reponame.Name) {
	if freeName != "" {
		h.fixture.forkRepository(name, freeName)
	}
}

func (h *attachmentHistory) renameRepository(name, freeName reponame.Name) {
	if freeName != "" {
		h.fixture.renameRepository(name, freeName)
	}
}

func (h *attachmentHistory) deleteAndRestore(name, _ reponame.Name) {
	h.deleteRepository(name)
	h.RequireCollect(name, zeroGrace)
	_, err := h.Node.Admin.Restore(h.t.Context(), "tester", name, repoadmin.RestoreOptions{})
	require.NoError(h.t, err)
}

// collectWhileBusy deletes the garbage of name without a repack.
func (h *attachmentHistory) collectWhileBusy(name, _ reponame.Name) {
	time.Sleep(2 * maintenance.DefaultGrace)
	h.pushBranch(name, h.label)
	h.RequireCollect(name, maintenance.Policy{Grace: maintenance.DefaultGrace, Retention: maintenance.DefaultRetention})
}

func (h *attachmentHistory) collectWithZeroGrace(name, _ reponame.Name) {
	h.RequireCollect(name, zeroGrace)
}

func (h *attachmentHistory) purgeBlob(name, _ reponame.Name) {
	secret := maintenancetest.NewCommit("secret of " + h.label)
	key := h.Push(name, h.label, noCommit, secret).Pack.Key
	h.attach(name, "")
	h.Push(name, h.label, secret, noCommit)
	result, err := h.RunPurge(h.t.Context(), name, purge.Request{ObjectIDs: []object.ID{secret.BlobID}, KeepsOtherObjects: true}, maintenance.Observer{})
	require.NoError(h.t, err)
	require.Empty(h.t, result.Holders)
	require.Empty(h.t, maintenancetest.ListKeys(h.t, h.source, key))
}

// repairLostSlot loses a push with its slot, so that the repair copies every live pack of name's own.
func (h *attachmentHistory) repairLostSlot(name, _ reponame.Name) {
	lost := h.Push(name, h.label+"-lost", noCommit, maintenancetest.NewCommit(h.label))
	h.pushBranch(name, h.label)
	h.Stop()
	require.NoError(h.t, h.source.Delete(h.t.Context(), keys.GetSlotKey(name, lost.Slot), lost.UploadKey, keys.GetTailKey(name), keys.GetLatestKey(name)))
	deletePrefix(h.t, h.source, keys.GetCheckpointsPrefix(name))
	logs := repolog.NewClient(h.source, repolog.Options{})
	defer logs.Close()
	plan, err := repair.NewPlan(h.t.Context(), h.source, logs, name, nil)
	require.NoError(h.t, err)
	require.NoError(h.t, plan.Execute(h.t.Context()))
	h.Instance = maintenancetest.StartInstance(h.t, h.source)
}

func (h *attachmentHistory) restoreAs(name, freeName reponame.Name) {
	if h.createSnapshot(); freeName != "" {
		_, err := h.restoreRepository(h.t.Context(), name, freeName)
		require.NoError(h.t, err)
	}
}

func (h *attachmentHistory) restoreBucket(_, _ reponame.Name) {
	h.createSnapshot()
	h.pruneBackup(1)
	require.Empty(h.t, h.verifySnapshot(check.Options{}))
	h.restoreSnapshot(0)
}

// recoverBucket requires that recover loses nothing of a complete bucket.
func (h *attachmentHistory) recoverBucket(name, _ reponame.Name) {
	attachmentKeys := h.ListAttachmentKeys(name)
	h.Stop()
	for _, report := range maintenancetest.RequireRecover(h.t, h.source, recovery.Options{}) {
		require.Empty(h.t, report.Damage)
		require.Empty(h.t, report.Lost)
	}
	deletePrefix(h.t, h.source, keys.LostRoot) // A purge refuses to end beside saved packs, here the retired ones of a restore.
	h.Instance = maintenancetest.StartInstance(h.t, h.source)
	require.Equal(h.t, attachmentKeys, h.ListAttachmentKeys(name))
}

// requireNoGarbage deletes every repository, and requires that collection then leaves no pack.
func (h *attachmentHistory) requireNoGarbage() {
	for _, name := range randomNames {
		if h.Sync(name).Exists() {
			h.deleteRepository(name)
		}
	}
	for range randomNames {
		for _, name := range listLogNames(h.t, h.source) {
			h.RequireCollect(name, purgePolicy)
		}
	}
	packKeys := slices.DeleteFunc(maintenancetest.ListKeys(h.t, h.source, ""), func(key string) bool {
		_, isPack := keys.ParseContentKey(key)
		return !isPack
	})
	require.Empty(h.t, packKeys)
}

func TestDamagedForkTakesTheAttachmentsThatItsSourceHasReleasedFromThePrecedingSnapshot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.PushAttachments(project, "topic")
		attachmentKeys := f.ListAttachmentKeys(project)
		f.forkRepository(project, fork)
		f.createSnapshot()
		for _, name := range []reponame.Name{project, fork, project} {
			if f.Sync(name).Exists() {
				f.deleteRepository(name)
			}
			f.RequireCollect(name, purgePolicy)
		}
		require.Empty(t, maintenancetest.ListKeys(t, f.source, attachmentKeys[0]))
		f.deleteSlot(fork, 2)
		require.Equal(t, []reponame.Name{fork}, listProblemNames(f.createDamagedSnapshot().Problems))
		f.pruneBackup(1)
		target, _ := f.restoreDamagedSnapshot(0)
		restored := newFixture(t, target, nil)
		restored.RequireCollect(project, zeroGrace)
		assert.Equal(t, attachmentKeys, restored.ListAttachmentKeys(fork))
		maintenancetest.RequireIntact(t, target, fork)
	})
}

func TestPurgeSearchesTheCopiedAttachmentsOfALostOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		secret := f.PushAttachments(project, "topic")[0]
		f.createSnapshot()
		_, err := f.restoreRepository(t.Context(), project, other)
		require.NoError(t, err)
		f.Push(other, "topic-0", secret, noCommit)
		packs := f.Sync(other).Packs
		f.forkRepository(other, fork)
		f.deleteRepository(fork)
		f.RequireCollect(other, zeroGrace)
		require.NoError(t, f.source.Delete(t.Context(), packs[slices.IndexFunc(packs, attachment.IsOwner)].Key))

		request := purge.Request{ObjectIDs: []object.ID{secret.BlobID}, KeepsOtherObjects: true}
		result, err := maintenancetest.StartInstance(t, f.source).RunPurge(t.Context(), other, request, maintenance.Observer{})
		require.NoError(t, err)
		require.Len(t, result.Holders, 1)
		assert.Equal(t, fork, result.Holders[0].Repository)
	})
}
