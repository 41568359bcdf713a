package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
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
