package uploadpack_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// The client has commit 4, and wants a branch that starts at commit 2.
func TestGoGitGetsTheHistoryBelowItsHavesOnlyIfItCannotHaveMore(t *testing.T) {
	t.Parallel()
	var unknownHaves strings.Builder
	for index := range 99 {
		fmt.Fprintf(&unknownHaves, "|have %040x", index+1)
	}
	for name, test := range map[string]struct {
		agent, haves string
		hasParent    bool
	}{
		"shallow":           {"go-git/5.x", "have <4>", true},
		"all commits":       {"go-git/5.x", "have <4>|have <3>|have <2>|have <1>", false},
		"advertised commit": {"go-git/5.x", "have <4>|have <3>", false},
		"limit of haves":    {"go-git/5.x", "have <4>" + unknownHaves.String(), false},
		"another client":    {"git/2.39", "have <4>", false},
	} {
		history := storeLinearHistory(t, 5)
		topic := history.git.ListIDs(t, "Topic", "-c", "user.name=T", "-c", "user.email=t@example.com", "commit-tree", "-p", "main~3", "main~3^{tree}")[0]
		refs := map[string]object.ID{"refs/heads/topic": topic}
		if name == "advertised commit" {
			refs["refs/tags/v1"] = history.commits[2]
		}
		repotest.CreateRefs(t, history.repo, history.git, refs)
		request := encodePackets(history.expandText(fmt.Sprintf("want %s agent=%s|0000|%s|done|", topic, test.agent, test.haves)))
		actual, err := sendRequest(t, newService(uploadpack.Options{}), history.repo, uploadpack.Request{}, request)
		require.NoError(t, err, name)
		assert.Equal(t, test.hasParent, actual.countObjects(t) > 1, name)
	}
}
