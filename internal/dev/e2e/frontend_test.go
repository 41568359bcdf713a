package e2e

import (
	"bytes"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/devcluster/frontend"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
)

// startShards starts three stores, and returns the address of the fault proxy of each.
func startShards(t *testing.T) (shards []*Cluster, addresses []string) {
	for range 3 {
		shard := StartCluster(t, devcluster.Options{})
		shards = append(shards, shard)
		addresses = append(addresses, strings.TrimPrefix(shard.Env["PACKLOG_S3_ENDPOINT"], "http://"))
	}
	return shards, addresses
}

func startFrontend(t *testing.T, shardAddresses []string) *httptest.Server {
	server := httptest.NewServer(frontend.New(shardAddresses))
	t.Cleanup(server.Close)
	return server
}

func TestShardedStoreConformance(t *testing.T) {
	t.Parallel()
	_, addresses := startShards(t)
	runStoreConformance(t, StartCluster(t, devcluster.Options{ExternalStore: startFrontend(t, addresses).Listener.Addr().String()}))
}

func TestFrontendServesOnlyConfirmedCopies(t *testing.T) {
	t.Parallel()
	shards, addresses := startShards(t)
	options := getEmptyStoreOptions(shards[0])
	openStore := func() objstore.Store {
		options.Endpoint = startFrontend(t, addresses).URL
		store, err := s3store.Open(t.Context(), options)
		require.NoError(t, err)
		return store
	}
	reader, writer := openStore(), openStore()
	const objectSize = 1 << 20
	byteRanges := []objstore.Range{{Offset: 7, Length: objectSize / 2}, {}, {Offset: -objectSize / 2}, {Offset: objectSize}}
	for _, pattern := range []string{"abcd", "efgh"} {
		content := bytes.Repeat([]byte(pattern), objectSize/len(pattern))
		require.NoError(t, writer.Put(t.Context(), "key", objstore.NewBody(content)))
		for _, byteRange := range byteRanges {
			for range 10 {
				data, err := reader.Get(t.Context(), "key", byteRange)
				require.NoError(t, err)
				require.True(t, bytes.Equal(byteRange.Slice(content), data), "%s, %+v", pattern, byteRange)
			}
		}
	}
	assert.Less(t, sumBytesRead(t, shards), int64(4*objectSize))

	require.NoError(t, writer.Delete(t.Context(), "key"))
	for _, byteRange := range byteRanges {
		_, err := reader.Get(t.Context(), "key", byteRange)
		require.ErrorIs(t, err, objstore.ErrNotFound)
	}
}

func sumBytesRead(t *testing.T, shards []*Cluster) (byteCount int64) {
	for _, shard := range shards {
		byteCount += shard.GetStoreStats(t).BytesRead
	}
	return byteCount
}
