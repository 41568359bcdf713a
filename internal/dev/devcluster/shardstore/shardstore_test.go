package shardstore

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

func startShards(t *testing.T) (addresses []string) {
	for range 8 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() { _ = ServeShard(listener) }()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

func openStore(t *testing.T, shardAddresses []string) (objstore.Store, *Frontend) {
	frontend, err := DialFrontend(shardAddresses, "spread")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, frontend.Close()) })
	server := httptest.NewServer(frontend)
	t.Cleanup(server.Close)
	store, err := s3store.Open(t.Context(), s3store.Options{
		URL: "s3://packlog", Endpoint: server.URL, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("id", "secret", ""),
		DisableHedging: true, // A hedge could write a key again after the test has deleted it.
	})
	require.NoError(t, err)
	return store, frontend
}

func TestShardedStoreConformance(t *testing.T) {
	t.Parallel()
	storetest.RunConformance(t, func(t *testing.T) objstore.Store {
		store, _ := openStore(t, startShards(t))
		return store
	})
}

func TestFrontendServesOnlyCurrentContent(t *testing.T) {
	t.Parallel()
	addresses := startShards(t)
	reader, frontend := openStore(t, addresses)
	writer, _ := openStore(t, addresses)
	for _, size := range []int64{maxInlineSize, maxInlineSize + 1, 4 * chunkSize, 4 * chunkSize, 17 << 20} {
		content := make([]byte, size)
		_, _ = rand.Read(content)
		require.NoError(t, writer.Put(t.Context(), "key", objstore.NewBody(content)))
		for _, byteRange := range []objstore.Range{{Offset: 7, Length: size / 2}, {}, {Offset: -size / 2}, {Offset: size - 1}, {Offset: size}} {
			data, err := reader.Get(t.Context(), "key", byteRange)
			require.NoError(t, err)
			require.True(t, bytes.Equal(byteRange.Slice(content), data), "size %d, range %+v", size, byteRange)
		}
	}
	require.NotZero(t, frontend.chunks.cache.EstimatedSize())

	require.NoError(t, writer.Delete(t.Context(), "key"))
	_, err := reader.Get(t.Context(), "key", objstore.Range{})
	require.ErrorIs(t, err, objstore.ErrNotFound)
}

func TestListingIsCompleteIfOneShardHasMostKeys(t *testing.T) {
	t.Parallel()
	store, frontend := openStore(t, startShards(t))
	var expectedKeys, listedKeys []string
	for _, name := range []string{"single/shard", "spread/shards"} {
		for index := range 600 {
			expectedKeys = append(expectedKeys, fmt.Sprintf("uploads/%s/%03d", name, index))
		}
	}
	for _, key := range expectedKeys {
		_, err := frontend.index.putObject(PutRequest{Object: Object{Key: key, ETag: "0"}})
		require.NoError(t, err)
	}
	for info, err := range objstore.ListAll(t.Context(), store, objstore.ListQuery{Prefix: "uploads/"}) {
		require.NoError(t, err)
		listedKeys = append(listedKeys, info.Key)
	}
	require.Equal(t, expectedKeys, listedKeys)
}
