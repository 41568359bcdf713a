package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

func TestBackupToAVersionedBucketNeedsNoPermissionToDelete(t *testing.T) {
	t.Parallel()
	cluster, _ := startFixtureCluster(t)
	storeURL, err := url.Parse(cluster.DirectStoreURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(storeURL)
	versioned := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete || request.URL.Query().Has("delete") {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		writer.Header().Set("X-Amz-Version-Id", "1")
		proxy.ServeHTTP(writer, request)
	}))
	defer versioned.Close()
	prefix := "s3://" + devcluster.Bucket + "/" + NewRepositoryName()
	operator := cluster.NewWorkspace(t).WithEnv(
		"PACKLOG_STORE="+prefix+"/live", "PACKLOG_BACKUP_STORE="+prefix+"/backup", "PACKLOG_BACKUP_S3_ENDPOINT="+versioned.URL)
	operator.RunPacklog("repo", "create", "acme/app")
	operator.RunPacklog("backup", "create")
	operator.RunPacklog("backup", "verify")
}
