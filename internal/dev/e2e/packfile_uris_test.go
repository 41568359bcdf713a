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
			assert.False(t, usesStore(acceptsHTTP, "--filter=tree:0", "--bare"))
			assert.False(t, usesStore("--config=fetch.uriProtocols=https"))
			assert.False(t, usesStore())
		}
	})
}

func TestStoreCarriesShallowAndBloblessClones(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{InstanceCount: 2, Env: []string{"PACKLOG_PACKFILE_URI_MIN_SIZE=1"}}
	RunOnEachStore(t, options, func(t *testing.T, cluster *Cluster) {
		name, source := NewRepositoryName(), InitRepository(t)
		for index := range 8 {
			source.CommitFile(fmt.Sprint("directory", index, "/file"), fmt.Sprint(index))
		}
		source.RunGit("push", "--mirror", cluster.GetRemote(name))
		for _, scope := range []string{"--depth=1", "--depth=3", "--filter=blob:none", "--depth=1 --filter=blob:none"} {
			arguments := append(strings.Fields(scope), "--no-checkout", "--config=fetch.uriProtocols=http", "--config=transfer.fsckObjects=true",
				"--config=http."+cluster.URL+"/.extraHeader=Authorization: Bearer "+cluster.Token)
			waitUntil(t, "a clone uses the store", func() bool {
				return strings.Contains(CloneRepository(t, cluster.URL+"/"+name, arguments...).RunGit("count-objects", "--verbose"), "packs: 2")
			})
			source.CommitFile("directory0/file", scope)
			source.RunGit("push", "--mirror", cluster.GetRemote(name))

			clone := CloneRepository(t, cluster.URL+"/"+name, arguments...)

			assert.Contains(t, clone.RunGit("count-objects", "--verbose"), "packs: 2", scope)
			assert.Equal(t, source.RunGit("grep", "", "HEAD"), clone.RunGit("grep", "", "HEAD"))
			clone.RunGit("fetch", "--depth=100")
			clone.RunGit("fsck")
			assert.Equal(t, source.RunGit("log", "--patch"), clone.RunGit("log", "--patch"))
		}
		cluster.NewWorkspace(t).RunPacklog("verify", name)
	})
}
