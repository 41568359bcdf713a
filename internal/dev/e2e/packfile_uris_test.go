package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/dev/devcluster"
)

func TestStoreCarriesFrequentClones(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{InstanceCount: 2, Env: []string{"PACKLOG_PACKFILE_URI_MIN_SIZE=1"}}
	RunOnEachStore(t, options, func(t *testing.T, cluster *Cluster) {
		for _, format := range []string{"sha1", "sha256"} {
			name := NewRepositoryName()
			source := InitRepository(t, "--object-format="+format)
			for index := range 3 {
				source.CommitFile("file", fmt.Sprint(index))
			}
			source.RunGit("tag", "--annotate", "--message=Release", "v1", "HEAD~")
			source.RunGit("push", "--mirror", cluster.GetRemote(name))
			// usesStore clones, and reports whether git has stored a second pack.
			usesStore := func(arguments ...string) bool {
				header := "--config=http." + cluster.URL + "/.extraHeader=Authorization: Bearer " + cluster.Token
				clone := CloneRepository(t, cluster.URL+"/"+name, append(arguments, header, "--config=transfer.fsckObjects=true")...)
				assert.Equal(t, source.RunGit("rev-parse", "HEAD", "v1"), clone.RunGit("rev-parse", "HEAD", "v1"))
				return strings.Contains(clone.RunGit("count-objects", "--verbose"), "packs: 2")
			}
			const acceptsHTTP = "--config=fetch.uriProtocols=https,http"

			assert.False(t, usesStore(acceptsHTTP))
			waitUntil(t, "a clone uses the store", func() bool { return usesStore(acceptsHTTP) })

			source.CommitFile("file", "newer than the stored pack")
			source.RunGit("push", "--mirror", cluster.GetRemote(name))
			cluster.NewWorkspace(t).RunPacklog("gc", name, "--grace=0s")
			assert.True(t, usesStore(acceptsHTTP))
			assert.True(t, usesStore(acceptsHTTP, "--single-branch"))
			assert.False(t, usesStore(acceptsHTTP, "--depth=3"))
			assert.False(t, usesStore(acceptsHTTP, "--filter=blob:none", "--bare"))
			assert.False(t, usesStore("--config=fetch.uriProtocols=https"))
			assert.False(t, usesStore())
		}
	})
}
