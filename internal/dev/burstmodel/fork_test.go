package burstmodel

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/maintenance/layers"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore/storetest"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

const forkName reponame.Name = "agents/web"

// newForkedCluster returns a layered cluster with a fork, and the value of the default branch in both.
func newForkedCluster(t *testing.T) (*agedCluster, repogen.Version) {
	c := newLayeredCluster(t)
	c.advanceHead(c.newNode(c.memory, true), layers.RefreshInterval/2)
	_, err := c.newNode(c.memory, false).Admin.Fork(t.Context(), "tester", repositoryName, forkName)
	require.NoError(t, err)
	time.Sleep(time.Minute)
	return c, c.getVersion(0)
}

func (c *agedCluster) readForkState() *repostate.State {
	state, err := c.newNode(c.memory, false).Repositories.Open(forkName).Log.ReadState(c.t.Context(), repolog.Fresh)
	require.NoError(c.t, err)
	return state
}

func checkOutCommit(ctx context.Context, server *node.Node, name reponame.Name, commit object.ID) (response []byte, _ error) {
	input := append(pktline.AppendLine(nil, "command=fetch"), pktline.DelimiterPacket...)
	for _, argument := range []string{"ofs-delta", "no-progress", "want " + commit.String(), "deepen 1", "done"} {
		input = pktline.AppendLine(input, argument)
	}
	var output bytes.Buffer
	err := server.UploadPack.ServeStateless(ctx, server.Repositories.Open(name), requestV2, io.MultiReader(bytes.NewReader(input), bytes.NewBufferString(pktline.FlushPacket)), &output)
	return output.Bytes(), err
}

// measureColdRequest returns the store traffic of request on a new instance.
func (c *agedCluster) measureColdRequest(request func(*node.Node)) storetest.Stats {
	recorder := storetest.NewRecorder(c.memory, roundTrip)
	request(c.newNode(recorder, true))
	defer time.Sleep(time.Minute)
	return recorder.GetStats()
}

func (c *agedCluster) measureCheckout(name reponame.Name, version repogen.Version) storetest.Stats {
	return c.measureColdRequest(func(server *node.Node) {
		response, err := checkOutCommit(c.t.Context(), server, name, version.ID)
		require.NoError(c.t, err)
		require.Contains(c.t, string(response), "PACK")
	})
}

func (c *agedCluster) measurePush(name reponame.Name, parent repogen.Version) storetest.Stats {
	push := c.createCommit(parent)
	return c.measureColdRequest(func(server *node.Node) {
		updates := []repostate.RefUpdate{{Name: "refs/heads/" + push.ID.String(), New: push.ID}}
		result, err := server.Ingester.Push(c.t.Context(), server.Repositories.Open(name), ingest.Request{Pack: bytes.NewReader(push.GetRequest("", object.ID{}).Pack), Updates: updates})
		require.NoError(c.t, err)
		require.Equal(c.t, repostate.Verdict{}, result.Verdict)
	})
}

func TestColdRequestsToAForkCostWhatThoseToItsSourceDo(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, head := newForkedCluster(t)
		for kind, measure := range map[string]func(reponame.Name, repogen.Version) storetest.Stats{"checkout": c.measureCheckout, "push": c.measurePush} {
			source, fork := measure(repositoryName, head), measure(forkName, head)
			t.Logf("%s: %d bytes in %d round trips; in the fork, %d in %d", kind, source.BytesRead, source.RoundTrips, fork.BytesRead, fork.RoundTrips)
			assert.LessOrEqual(t, 2*fork.BytesRead, 3*source.BytesRead, kind)
			assert.LessOrEqual(t, 2*fork.RoundTrips, 3*source.RoundTrips, kind)
		}
	})
}

func TestForkNeverReadsTheLaterLayersOfItsSource(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, head := newForkedCluster(t)
		c.advanceHead(c.newNode(c.memory, true), 2*layers.RefreshInterval)
		server := c.newNode(c.memory, false)
		for age := range 2 * layers.RefreshInterval {
			_, err := checkOutCommit(t.Context(), server, repositoryName, c.getVersion(age).ID)
			require.NoError(t, err)
			response, _ := checkOutCommit(t.Context(), server, forkName, c.getVersion(age).ID)
			require.NotContains(t, string(response), "PACK")
		}
		time.Sleep(2 * maintenance.DefaultGrace)
		c.collect(defaultPolicy)
		c.measureCheckout(forkName, head)
	})
}

func TestForkKeepsTheLowestLayerAfterItsSourceHasDeletedTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, head := newForkedCluster(t)
		inherited := c.readForkState().HeadHistory.InheritedCache
		require.NoError(t, c.memory.Delete(t.Context(), inherited[len(inherited)-2].Key))
		c.measureCheckout(forkName, head)
		assert.Equal(t, slices.Delete(slices.Clone(inherited), len(inherited)-2, len(inherited)-1), c.readForkState().HeadHistory.InheritedCache)

		require.NoError(t, c.memory.Delete(t.Context(), inherited[len(inherited)-1].Key))
		c.measurePush(forkName, head)
		assert.Empty(t, c.readForkState().HeadHistory.InheritedCache)
		c.measureCheckout(forkName, head)
	})
}

func TestPurgedForkDoesNotServeItsInheritedCache(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, head := newForkedCluster(t)
		server, base := c.newNode(c.memory, false), c.versions[0]
		rewind := ingest.Request{Updates: []repostate.RefUpdate{{Name: repostate.DefaultHead, Old: head.ID, New: base.ID}}}
		result, err := server.Ingester.Push(t.Context(), server.Repositories.Open(forkName), rewind)
		require.NoError(t, err)
		require.Equal(t, repostate.Verdict{}, result.Verdict)
		_, err = server.Maintainer.Collect(t.Context(), forkName, maintenance.Policy{Exhaustive: true}, maintenance.Observer{})
		require.NoError(t, err)
		state := c.readForkState()
		assert.Empty(t, state.HeadHistory.InheritedCache)
		infos, err := server.Repositories.Open(forkName).OpenHeadObjects(state).Lookup(t.Context(), []object.ID{head.ID})
		require.NoError(t, err)
		assert.True(t, infos[0].IsAbsent())
	})
}
