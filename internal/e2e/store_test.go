package e2e

import (
	"crypto/rand"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/devcluster"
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

func TestStoreConformance(t *testing.T) {
	t.Parallel()
	RunOnEachStore(t, devcluster.Options{}, func(t *testing.T, cluster *Cluster) {
		storetest.RunConformance(t, func(t *testing.T) objstore.Store {
			store, err := s3store.Open(t.Context(), getEmptyStoreOptions(cluster))
			require.NoError(t, err)
			return store
		})
	})
}
