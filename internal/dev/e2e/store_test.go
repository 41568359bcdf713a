package e2e

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/objstore/storetest"
)

// getEmptyStoreOptions selects an unused key prefix of the cluster's bucket.
func getEmptyStoreOptions(cluster *Cluster) s3store.Options {
	return s3store.Options{
		URL:         cluster.Env["PACKLOG_STORE"] + "/test/" + rand.Text(),
		Endpoint:    cluster.Env["PACKLOG_S3_ENDPOINT"],
		Region:      devcluster.Region,
		Credentials: credentials.NewStaticCredentialsProvider(devcluster.AccessKey, devcluster.SecretKey, ""),
		// A hedge could write a key again after the test has deleted it.
		DisableHedging: true,
	}
}

func runStoreConformance(t *testing.T, cluster *Cluster) {
	storetest.RunConformance(t, func(t *testing.T) objstore.Store {
		store, err := s3store.Open(t.Context(), getEmptyStoreOptions(cluster))
		require.NoError(t, err)
		return store
	})
}

func TestStoreConformance(t *testing.T) {
	t.Parallel()
	RunOnEachStore(t, devcluster.Options{}, runStoreConformance)
}

func TestStoreConformanceUnderFaults(t *testing.T) {
	t.Parallel()
	faults := faultproxy.Faults{UnavailableRate: 0.03, ConflictRate: 0.1, ResetRate: 0.03, LostReplyRate: 0.03}
	runStoreConformance(t, StartCluster(t, devcluster.Options{Faults: faults}))
}

func TestClustersShareAnExternalStore(t *testing.T) {
	t.Parallel()
	first, repository := GetSharedCluster(t), NewRepositoryName()
	second := StartCluster(t, devcluster.Options{InstanceCount: 1, ExternalStore: strings.TrimPrefix(first.DirectStoreURL, "http://")})
	source := pushInitialCommit(t, first.GetRemote(repository))
	require.Equal(t, source.ListRefs("."), source.ListRefs(second.GetRemote(repository)))
}

func TestBurstOnAStoreThatAdmitsOneWritePerKeyAndSecond(t *testing.T) {
	t.Parallel()
	requireBurstIsStored(t, StartCluster(t, devcluster.Options{
		InstanceCount: 4,
		Faults:        faultproxy.Faults{Latency: TestLatency, MinKeyWriteInterval: time.Second},
		Env:           []string{"PACKLOG_STORE_PROFILE=r2"},
	}))
}

func TestEndlessConflictsEndAPush(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2})
	repository := NewRepositoryName()
	source := pushInitialCommit(t, cluster.GetRemote(repository))
	cluster.SetFaults(t, faultproxy.Faults{ConflictRate: 1})
	startedAt := time.Now()
	for _, result := range pushConcurrently(cluster, source, repository, source.CreateBranches("agent-", 2)) {
		require.Contains(t, result.Stderr, "unknown")
	}
	require.Less(t, time.Since(startedAt), time.Minute)
}

func TestWritersOfOneKeyDoNotQueueForItsWriteLimit(t *testing.T) {
	t.Parallel()
	cluster := StartCluster(t, devcluster.Options{Faults: faultproxy.Faults{MinKeyWriteInterval: time.Second}})
	options := getEmptyStoreOptions(cluster)
	var storedCount atomic.Int64
	options.Observe = func(observation objstore.Observation) {
		if observation.Kind == objstore.KindPut && observation.Err == nil {
			storedCount.Add(1)
		}
	}
	var writers errgroup.Group
	allOpened := make(chan struct{}) // Opening takes time, and a writer that starts later must store its own copy.
	for range 30 {
		store, err := s3store.Open(t.Context(), options)
		require.NoError(t, err)
		writers.Go(func() error {
			<-allOpened
			return objstore.PutShared(t.Context(), store, "key", objstore.NewBody([]byte("content")))
		})
	}
	close(allOpened)
	require.NoError(t, writers.Wait())
	require.Less(t, storedCount.Load(), int64(10), "each stored copy blocks the key for a second")
}
