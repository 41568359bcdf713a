package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func TestReleaseOfTheSameFormatServesBesideThisOneUnderLoad(t *testing.T) {
	f := startMixedFleetOf(t, SameFormatReleaseVariable)
	f.cluster.SetFaults(t, faultproxy.Faults{Latency: TestLatency})
	f.startOldServer("--sweep-interval=1s", "--grace=1s")
	load := &upgradeLoad{mixedFleet: f, acknowledged: f.ListRefs("."), branches: f.CreateBranches("agent-", 16), hasSameFormat: true}

	load.runRound([]string{f.oldRemote}, []string{f.oldBinary})
	for range 2 {
		load.runRound([]string{f.oldRemote, f.remote}, []string{f.oldBinary, GetBinary(t)})
	}
	load.runRound([]string{f.remote}, []string{GetBinary(t)})

	assert.Equal(t, load.acknowledged, f.requireIntact().ListRefs("."))
	f.operator.Run("", f.oldBinary, "verify", f.name)
	for range 2 { // With warm caches, and with cold ones.
		assert.Equal(t, load.acknowledged, CloneRepository(t, f.oldRemote, "--mirror").ListRefs("."))
		f.startOldServer()
	}
}

func TestLifecycleIsSharedWithTheReleaseOfTheSameFormat(t *testing.T) {
	f := startMixedFleetOf(t, SameFormatReleaseVariable)
	binaries := []string{f.oldBinary, GetBinary(t)}
	for firstIndex := range binaries {
		forkName, formerName, renamedName := NewRepositoryName(), NewRepositoryName(), NewRepositoryName()
		for index, arguments := range [][]string{
			{"repo", "protect", f.name, "main"},
			{"repo", "fork", f.name, forkName},
			{"repo", "fork", forkName, formerName},
			{"repo", "rename", formerName, renamedName},
			{"repo", "delete", "--yes", renamedName},
			{"repo", "restore", renamedName},
			{"gc", "--grace=0s"},
			{"verify", "--prefix", ""},
		} {
			f.operator.Run("", binaries[(firstIndex+index)%len(binaries)], arguments...)
		}
		for _, name := range []string{forkName, formerName, renamedName} {
			for _, remote := range []string{f.cluster.GetRemote(name), FormatRemote(f.oldServer.URL, f.cluster.Token, name)} {
				require.Equal(t, f.ListRefs("."), CloneRepository(t, remote, "--mirror").ListRefs("."), name)
			}
		}
	}
}
