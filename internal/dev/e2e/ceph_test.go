package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/cephtest"
	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/dev/faultproxy"
)

func putBucketResource(t *testing.T, url, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(body))
	require.NoError(t, err)
	bodyHash := fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
	request.Header.Set("X-Amz-Content-Sha256", bodyHash)
	keys := aws.Credentials{AccessKeyID: devcluster.AccessKey, SecretAccessKey: devcluster.SecretKey}
	require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), keys, request, bodyHash, "s3", devcluster.Region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Contains(t, []int{http.StatusOK, http.StatusNoContent}, response.StatusCode)
}

// pushConcurrently spreads one push per branch over the instances.
func pushConcurrently(cluster *Cluster, source *Workspace, repository string, branches []string) []Result {
	results := make([]Result, len(branches))
	var clients sync.WaitGroup
	for index, branch := range branches {
		remote := cluster.GetInstanceRemote(index%len(cluster.Instances), repository)
		clients.Go(func() { results[index] = source.TryGit("push", remote, branch) })
	}
	clients.Wait()
	return results
}

func requireBurstIsStored(t *testing.T, cluster *Cluster) {
	repository := NewRepositoryName()
	source := pushInitialCommit(t, cluster.GetRemote(repository))
	for _, result := range pushConcurrently(cluster, source, repository, source.CreateBranches("agent-", 60)) {
		assert.Zero(t, result.ExitCode, result.Stderr)
	}
	require.NoError(t, cluster.RestartInstances(t.Context()))
	require.Equal(t, source.ListRefs("."), CloneRepository(t, cluster.GetRemote(repository), "--mirror").ListRefs("."))
	cluster.NewWorkspace(t).Run("", GetBinary(t), "verify", repository)
}

// requireShippedPolicySuffices grants the statements of deploy/iam-policy.json for one prefix, as a bucket policy.
func requireShippedPolicySuffices(t *testing.T, cluster *Cluster, bucketURL string) {
	const prefix = "restricted"
	template, err := os.ReadFile("../../../deploy/iam-policy.json")
	require.NoError(t, err)
	principal := fmt.Sprintf(`"Principal": {"AWS": ["arn:aws:iam:::user/%s"]}, "Effect"`, cephtest.RestrictedUser)
	putBucketResource(t, bucketURL+"?policy=", strings.NewReplacer("BUCKET", devcluster.Bucket, "PREFIX", prefix, `"Effect"`, principal).Replace(string(template)))
	operator := cluster.NewWorkspace(t).WithEnv("AWS_ACCESS_KEY_ID="+cephtest.RestrictedUser, "PACKLOG_STORE=s3://"+devcluster.Bucket+"/"+prefix)

	operator.RunPacklog("doctor")
	operator.RunPacklog("repo", "create", "acme/web")
	operator.RunPacklog("gc", "acme/web", "--grace", "0s")
}

func TestCeph(t *testing.T) {
	t.Parallel()
	address := cephtest.StartGateway(t)
	bucketURL := "http://" + address + "/" + devcluster.Bucket
	putBucketResource(t, bucketURL, "")
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 4, ExternalStore: address, Faults: faultproxy.Faults{Latency: TestLatency}})

	t.Run("conformance", func(t *testing.T) { runStoreConformance(t, cluster) })
	t.Run("doctor", func(t *testing.T) {
		require.Regexp(t, `profile +ceph`, cluster.NewWorkspace(t).Run("", GetBinary(t), "doctor"))
	})
	t.Run("burst", func(t *testing.T) { requireBurstIsStored(t, cluster) })
	t.Run("shipped policy", func(t *testing.T) { requireShippedPolicySuffices(t, cluster, bucketURL) })
	// Ceph 16 ignores If-None-Match in a versioned bucket.
	t.Run("versioning stops writes until it is suspended", func(t *testing.T) {
		setVersioning := func(status string) {
			putBucketResource(t, bucketURL+"?versioning=", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
		}
		repository := NewRepositoryName()
		source := pushInitialCommit(t, cluster.GetRemote(repository))
		branches := source.CreateBranches("agent-", 24)
		setVersioning("Enabled")
		for _, result := range pushConcurrently(cluster, source, repository, branches) {
			assert.NotZero(t, result.ExitCode)
			assert.Contains(t, result.Stderr, "unavailable")
		}
		setVersioning("Suspended")
		for index := range cluster.Instances {
			require.Eventually(t, func() bool {
				return source.TryGit("ls-remote", cluster.GetInstanceRemote(index, repository)).ExitCode == 0
			}, time.Minute, 500*time.Millisecond)
		}
		// The failed pushes have an unknown outcome: a later slot may adopt their uploads.
		laterBranches := source.CreateBranches("later-", 24)
		for _, result := range pushConcurrently(cluster, source, repository, laterBranches) {
			assert.Zero(t, result.ExitCode, result.Stderr)
		}
		expectedRefs, storedRefs := source.ListRefs("."), source.ListRefs(cluster.GetRemote(repository))
		assert.Subset(t, expectedRefs, storedRefs)
		for _, branch := range append(laterBranches, "main") {
			assert.Contains(t, storedRefs, "refs/heads/"+branch)
		}
		cluster.NewWorkspace(t).Run("", GetBinary(t), "verify", repository)
	})
}
