package maintenancetest

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/reponame"
)

// StartSlowInstance returns an instance with 11 times StoreLatency, which has detected that in the log of another repository.
func StartSlowInstance(t testing.TB, store objstore.Store, options node.Options) *Instance {
	const name, maxRoundCount = reponame.Name("reference/latency"), 10
	writer, slow := StartInstance(t, store), StartInstanceWithOptions(t, storetest.NewRecorder(store, 10*StoreLatency), options)
	defer writer.Stop()
	for round := 0; !slow.Node.Logs.IsSlow(); round++ {
		require.Less(t, round, maxRoundCount)
		branch := strconv.FormatUint(writer.Sync(name).Slot, 10)
		writer.Push(name, branch, Commit{}, NewCommit(branch))
		slow.Sync(name)
	}
	return slow
}
