package e2e

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/devcluster"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
	"github.com/veltrane/packlog/internal/repository/keys"
)

// A bucket fixture is a zip file of a bucket's objects and of what clients read
// from it, and since format 3 of a backup of it. The fixtures of released formats are never changed.
const (
	fixtureBucketDirectory = "bucket"
	fixtureBackupDirectory = "backup"
	fixtureExpectationFile = "expected.json"
)

type bucketExpectation struct {
	// Refs holds the refs of each repository, and DeletedRefs those of each restorable one.
	Refs, DeletedRefs map[string]map[string]string
	// EventCounts holds the length of each log.
	EventCounts map[string]int
	// LFSObjects holds the content of Git LFS objects by URL path.
	LFSObjects map[string]string `json:"LargeObjects"`
}

// startFixtureCluster returns a cluster that collects nothing by itself, and its store.
func startFixtureCluster(t *testing.T, env ...string) (*Cluster, objstore.Store) {
	cluster := StartCluster(t, devcluster.Options{InstanceCount: 2, Env: append(env, "PACKLOG_SWEEP_INTERVAL=0s")})
	options := getEmptyStoreOptions(cluster)
	options.URL = cluster.Env["PACKLOG_STORE"]
	store, err := s3store.Open(t.Context(), options)
	require.NoError(t, err)
	return cluster, store
}

func countEvents(operator *Workspace, name string) int {
	return strings.Count(operator.RunPacklog("log", name, "--json"), "\n") + 1
}

func loadBucketFixture(t *testing.T, path string, store objstore.Store) bucketExpectation {
	return loadFixtureDirectory(t, path, fixtureBucketDirectory, store, "")
}

// loadFixtureDirectory stores the files of directory under keyPrefix. It omits the keys that depend
// on a modification time, with which the bucket would be a copy that needs a recovery.
func loadFixtureDirectory(t *testing.T, path, directory string, store objstore.Store, keyPrefix string) (expected bucketExpectation) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	for _, file := range archive.File {
		if file.FileInfo().IsDir() {
			continue
		}
		content, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		if key, isObject := strings.CutPrefix(file.Name, directory+"/"); isObject && !strings.HasPrefix(key, keys.OriginKey) {
			require.NoError(t, store.Put(t.Context(), keyPrefix+key, objstore.NewBody(content)))
		} else if file.Name == fixtureExpectationFile {
			decoder := json.NewDecoder(bytes.NewReader(content))
			decoder.DisallowUnknownFields() // A renamed field would check nothing.
			require.NoError(t, decoder.Decode(&expected))
		}
	}
	return expected
}

func TestBucketsOfReleasedFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/bucket-format-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			cluster, store := startFixtureCluster(t)
			expected, operator := loadBucketFixture(t, path, store), cluster.NewWorkspace(t)
			for name, eventCount := range expected.EventCounts {
				assert.Equal(t, eventCount, countEvents(operator, name), name)
			}
			for name, refs := range expected.DeletedRefs {
				operator.RunPacklog("repo", "restore", name)
				expected.Refs[name] = refs
			}
			requireExpectedContent(t, cluster, expected)
			operator.RunPacklog("gc", "--grace", "0s", "--retention", "0s")
			require.NoError(t, cluster.RestartInstances(t.Context()))
			requireExpectedContent(t, cluster, expected)
		})
	}
}

func requireExpectedContent(t *testing.T, cluster *Cluster, expected bucketExpectation) {
	for name, refs := range expected.Refs {
		cluster.NewWorkspace(t).RunPacklog("verify", name)
		require.Equal(t, refs, CloneRepository(t, cluster.GetRemote(name), "--mirror").ListRefs("."), name)
	}
	for path, content := range expected.LFSObjects {
		require.Equal(t, content, sendHTTPRequest(t, "GET", cluster.URL+path, cluster.Token, "").body, path)
	}
}

// getBackupVariables names the backup under fixtureBackupDirectory in the store of cluster.
func getBackupVariables(cluster *Cluster) []string {
	return []string{
		"PACKLOG_BACKUP_STORE=" + cluster.Env["PACKLOG_STORE"] + "/" + fixtureBackupDirectory, "PACKLOG_BACKUP_S3_ENDPOINT=" + cluster.DirectStoreURL,
	}
}
