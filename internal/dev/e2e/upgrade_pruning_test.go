package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

func TestSweepOfABusyRepositoryRetiresThePacksThatRelease050HasCondemned(t *testing.T) {
	f := startMixedFleet(t, "0.5.0")
	name := reponame.Name(f.name)
	f.CommitFile("revived", "a later push builds on this")
	f.RunGit("branch", "revived")
	f.CommitFile("dropped", "no ref reaches this")
	droppedID := f.RunGit("rev-parse", "HEAD")
	f.RunGit("push", f.oldRemote, "HEAD:refs/heads/deleted")
	f.RunGit("push", f.oldRemote, ":deleted")

	slotCount := len(maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(name)))
	f.cluster.SetFaults(t, faultproxy.Faults{HeldReplyPrefix: keys.GetSlotsPrefix(name)})
	oldCollection := f.operator.NewCommand(t.Context(), f.oldBinary, "gc", f.name, "--retention=0s")
	require.NoError(t, oldCollection.Start())
	waitUntil(t, "the condemn is stored", func() bool { return len(maintenancetest.ListKeys(t, f.store, keys.GetSlotsPrefix(name))) > slotCount })
	require.NoError(t, oldCollection.Process.Kill())
	require.Error(t, oldCollection.Wait())
	f.cluster.SetFaults(t, faultproxy.Faults{})
	reader := maintenancetest.StartInstance(t, f.store)
	require.True(t, reader.Sync(name).HasCondemnedPacks())

	// A segment of this memory has 61 objects, and each push adds 42.
	const maintenanceMemory = "--maintenance-memory=64KiB"
	f.RunGit("checkout", "revived")
	for _, remote := range []string{f.oldRemote, f.remote} {
		for index := range 40 {
			f.WriteFile(fmt.Sprint("file-", index), fmt.Sprint(remote == f.remote, index))
		}
		f.RunGit("add", ".")
		f.RunGit("commit", "--message=recent")
		f.RunGit("push", remote, "revived")
	}
	f.operator.RunPacklog("gc", maintenanceMemory)

	assert.False(t, reader.Sync(name).HasCondemnedPacks())
	assert.NotEmpty(t, maintenancetest.ListKeys(t, f.store, keys.GetDerivedKey(name, keys.ReferenceList, "")), "the retire has not surveyed the recent packs")
	clone := f.requireIntact()
	assert.Equal(t, f.RunGit("rev-parse", "revived"), clone.RunGit("rev-parse", "revived"))
	assert.NotZero(t, clone.TryGit("fetch", "origin", droppedID).ExitCode)
}
