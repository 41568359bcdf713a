package uploadpack_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// storeShrinkingFile pushes two commits, which have the first 50,000 and the first newSize bytes of one text, and fileCount other files.
func storeShrinkingFile(t *testing.T, newSize, fileCount int) (c *comparison, commits []object.ID) {
	git, text := gittest.InitGit(t, object.SHA1), make([]byte, 25_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	var stream strings.Builder
	for _, size := range []int{50_000, newSize} {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> 1 +0000\ndata 0\nM 644 inline data\ndata %d\n%s\n", size, fmt.Sprintf("%x", text)[:size])
		for ; fileCount > 0; fileCount-- {
			fmt.Fprintf(&stream, "M 644 inline other/%d\ndata 6\n%06[1]d\n", fileCount)
		}
	}
	git.Run(t, stream.String(), "fast-import", "--quiet")
	c = &comparison{history: &repotest.History{Git: git}, repo: repotest.OpenRepository(t, objstore.NewMemory()), service: newService(uploadpack.Options{})}
	commits = git.ListIDs(t, "", "rev-list", "--reverse", "main")
	repotest.CreateRefs(t, c.repo, git, map[string]object.ID{"refs/heads/main": commits[0]})
	repotest.CreateRefs(t, c.repo, git, map[string]object.ID{"refs/heads/topic": commits[1]})
	return c, commits
}

func TestThinPackHasNoBaseThatTheFilterOmits(t *testing.T) {
	t.Parallel()
	// git stores 30,000 bytes as a delta, and 1,000 whole. With 5,000 files the client's history exceeds the search limit.
	for _, test := range []struct{ newSize, fileCount int }{{30_000, 0}, {1000, 0}, {30_000, 5000}} {
		c, commits := storeShrinkingFile(t, test.newSize, test.fileCount)
		blob := c.history.ListIDs(t, "", "rev-parse", "main:data")[0]
		for _, isCompacted := range []bool{false, true} {
			if isCompacted {
				repotest.CompactPacks(t, c.repo, commits[1])
			}
			for filter, wants := range map[string][]object.ID{"blob:limit=40000": {commits[1]}, "combine:tree:3+blob:limit=40000": {commits[1]}, "blob:none": {commits[1], blob}} {
				t.Run(fmt.Sprint(test, isCompacted, filter), func(t *testing.T) {
					fetchObjects := func(arguments string, clientObjects map[object.ID]bool) map[object.ID]bool {
						actual, err := sendRequest(t, c.service, c.repo, requestV2, encodeFetch(object.SHA1, "thin-pack\nfilter "+filter+"\n"+arguments+"done\n"))
						require.NoError(t, err)
						return c.listObjects(t, actual.pack, clientObjects)
					}
					clone := fetchObjects(gittest.FormatLines("want ", commits[:1]), nil)
					require.Contains(t, fetchObjects(gittest.FormatLines("want ", wants)+gittest.FormatLines("have ", commits[:1]), clone), blob)
				})
			}
		}
	}
}
