package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// See the end of docs/upgrade.md.
func TestPreviousReleaseServesABackupFromBeforeTheUpgrade(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		var creations strings.Builder
		for index := range 1500 { // Their slot is large enough for a checkpoint in the backup.
			fmt.Fprintf(&creations, "create refs/heads/agent/long-running-task-%d HEAD\n", index)
		}
		f.Run(creations.String(), "git", "update-ref", "--stdin")
		f.RunGit("push", "--all", f.oldRemote)
		expected, operator := f.ListRefs(f.oldRemote), f.operator.WithEnv(startBackupStore(t)...)
		operator.RunPacklog("backup", "create")
		if operator.TryRun("", f.oldBinary, "backup", "list").ExitCode == 0 { // Release 0.3.0 lacks the command.
			operator.Run("", f.oldBinary, "backup", "verify")
		}
		f.RunGit("push", f.remote, "main:upgraded")

		restoredStore := "--store=" + f.cluster.Env["PACKLOG_STORE"] + "/restored"
		operator.RunPacklog("backup", "restore", restoredStore)
		f.startOldServer(restoredStore)
		assert.Equal(t, expected, f.ListRefs(f.oldRemote))
		f.RunGit("push", f.oldRemote, "main:rolled-back")
		operator.Run("", f.oldBinary, "verify", restoredStore, f.name)
	})
}

// The restore appends fences to the outdated source, since the fork has a pack from a later slot of that log.
func TestPreviousReleaseServesARestoreThatHasFencedADamagedSource(t *testing.T) {
	runWithEarlierReleases(t, func(t *testing.T, f *mixedFleet) {
		operator, forkName := f.operator.WithEnv(startBackupStore(t)...), f.name+"-fork"
		operator.RunPacklog("backup", "create")
		expected, slotsPrefix := f.ListRefs(f.oldRemote), keys.GetSlotsPrefix(reponame.Name(f.name))
		lostSlot := uint64(len(maintenancetest.ListKeys(t, f.store, slotsPrefix))) + 1
		for _, branch := range []string{"lost", "later"} {
			f.CommitFile(branch, branch)
			f.RunGit("push", f.oldRemote, "main:"+branch)
		}
		operator.Run("", f.oldBinary, "repo", "fork", f.name, forkName)
		require.NoError(t, f.store.Delete(t.Context(), keys.GetSlotKey(reponame.Name(f.name), lostSlot)))
		operator.TryPacklog("backup", "create")

		restoredStore := "--store=" + f.cluster.Env["PACKLOG_STORE"] + "/restored"
		operator.TryPacklog("backup", "restore", restoredStore)

		require.Contains(t, operator.RunPacklog("log", restoredStore, "--all", f.name), "fence")
		f.startOldServer(restoredStore)
		assert.Contains(t, f.ListRefs(FormatRemote(f.oldServer.URL, f.cluster.Token, forkName)), "refs/heads/later")
		if strings.HasSuffix(t.Name(), "/0.3.0") { // This release cannot write its format version 2.
			assert.Contains(t, f.TryGit("ls-remote", f.oldRemote).Stderr, "error: 500")
			return
		}
		assert.Equal(t, expected, f.ListRefs(f.oldRemote))
		f.RunGit("push", f.oldRemote, "main:rolled-back")
	})
}
