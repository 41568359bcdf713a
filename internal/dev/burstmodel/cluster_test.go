package burstmodel

import (
	"bytes"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/bench/repogen"
	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/maintenance"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/ingest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

const repositoryName = "acme/web"

var requestV2 = uploadpack.Request{Version: protocol.Version2}

// generateRepository returns a repository that is just too large to be read whole.
var generateRepository = sync.OnceValues(func() (*repogen.Repository, error) {
	shape, err := repogen.GetShape("default")
	if err != nil {
		return nil, err
	}
	shape.ObjectCount, shape.FileCount, shape.BranchCount = 25_000, 150, 100
	return repogen.Generate(shape, 1)
})

// settledBucket holds the objects of the settled repository by key. The first cluster fills it.
var settledBucket struct {
	once    sync.Once
	objects map[string][]byte
}

// cluster is cold nodes on a store that holds one settled repository.
type cluster struct {
	t          *testing.T
	repository *repogen.Repository
	memory     *objstore.Memory
	store      *meteredStore
	nodes      []*node.Node
	// createdNodeCount includes the nodes that are not in nodes.
	createdNodeCount int
	// assetSize is the repogen.Agent.AssetSize of runLoad.
	assetSize int
}

func newCluster(t *testing.T, nodeCount int) *cluster {
	generated, err := generateRepository()
	require.NoError(t, err)
	memory := objstore.NewMemory()
	c := &cluster{t: t, repository: generated, memory: memory, store: newMeteredStore(memory)}
	settledAt := time.Now().Add(time.Second)
	settledBucket.once.Do(func() { settledBucket.objects = buildSettledBucket(t, generated) })
	time.Sleep(time.Until(settledAt)) // Latencies depend on the time, which must not depend on the order of the tests.
	for key, data := range settledBucket.objects {
		require.NoError(t, memory.Create(t.Context(), key, data))
	}
	time.Sleep(time.Minute)
	for index := range nodeCount {
		c.nodes = append(c.nodes, c.newNode(c.store.connectNode(index), true))
	}
	return c
}

func buildSettledBucket(t *testing.T, generated *repogen.Repository) map[string][]byte {
	c := &cluster{t: t, repository: generated, createdNodeCount: -1} // No other node has the importer's seed.
	ctx, memory, objects := c.t.Context(), objstore.NewMemory(), map[string][]byte{}
	importer := c.newNode(memory, false)
	c.sendPush(importer, c.repository.GetImportRequest())
	_, err := importer.Maintainer.Collect(ctx, repositoryName, maintenance.Policy{Exhaustive: true, Retention: time.Hour}, maintenance.Observer{})
	require.NoError(c.t, err)
	for info, err := range objstore.ListAll(ctx, memory, objstore.ListQuery{}) {
		require.NoError(c.t, err)
		objects[info.Key], err = memory.Get(ctx, info.Key, objstore.Range{})
		require.NoError(c.t, err)
	}
	return objects
}

func (c *cluster) newNode(store objstore.Store, compacts bool) *node.Node {
	c.createdNodeCount++
	created, err := node.New(store, node.Options{Compaction: compacts, Logs: repolog.Options{RandomSeed: new(deriveSeed("node", c.createdNodeCount))}})
	require.NoError(c.t, err)
	c.t.Cleanup(created.Close)
	return created
}

func (c *cluster) pickNode(random *rand.Rand) (*node.Node, *repository.Repository) {
	picked := c.nodes[random.IntN(len(c.nodes))]
	return picked, picked.Repositories.Open(repositoryName)
}

func (c *cluster) advertisePush(random *rand.Rand) {
	picked, repo := c.pickNode(random)
	_, err := picked.ReceivePack.Advertise(c.t.Context(), repo, advertise.Client{}, nil)
	assert.NoError(c.t, err)
}

func (c *cluster) sendPush(receiver *node.Node, push gitclient.PushRequest) (validation time.Duration) {
	request := ingest.Request{Pack: bytes.NewReader(push.Pack)}
	for _, update := range push.Updates {
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: update.Name, Old: update.Old, New: update.New})
	}
	startedAt := time.Now()
	request.ConfirmAccess = func() error {
		if validation == 0 { // It runs again before each upload.
			validation = max(1, time.Since(startedAt))
		}
		return nil
	}
	result, err := receiver.Ingester.Push(c.t.Context(), receiver.Repositories.Open(repositoryName), request)
	assert.NoError(c.t, err)
	assert.True(c.t, result.Verdict.IsAccepted(), result.Verdict.Message)
	return validation
}

// clone sends each request of a clone of all refs, or of a depth-1 clone, to a random node.
func (c *cluster) clone(random *rand.Rand, isShallow bool) {
	picked, repo := c.pickNode(random)
	assert.NoError(c.t, picked.UploadPack.Advertise(c.t.Context(), repo, requestV2, io.Discard))
	var listing strings.Builder
	c.sendCommand(random, &listing, "ls-refs")
	arguments := []string{"ofs-delta", "no-progress"}
	for line := range strings.Lines(strings.TrimSuffix(listing.String(), pktline.FlushPacket)) {
		arguments = append(arguments, "want "+line[len(pktline.FlushPacket):][:2*object.SHA1.Size()])
		if isShallow { // HEAD is listed first.
			arguments = append(arguments, "include-tag", "deepen 1")
			break
		}
	}
	c.sendCommand(random, io.Discard, "fetch", append(arguments, "done")...)
}

func (c *cluster) sendCommand(random *rand.Rand, output io.Writer, name string, arguments ...string) {
	input := append(pktline.AppendLine(nil, "command=", name), pktline.DelimiterPacket...)
	for _, argument := range arguments {
		input = pktline.AppendLine(input, argument)
	}
	picked, repo := c.pickNode(random)
	assert.NoError(c.t, picked.UploadPack.ServeStateless(c.t.Context(), repo, requestV2, bytes.NewReader(append(input, pktline.FlushPacket...)), output))
}
