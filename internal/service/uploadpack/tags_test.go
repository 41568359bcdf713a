package uploadpack_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestIncrementalFetchIncludesTagFromAnotherInstance(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		request uploadpack.Request
		body    string
	}{
		"v2 done":    {requestV2, "command=fetch|0001|include-tag|want <2>|have <1>|done|0000"},
		"v2 ready":   {requestV2, "command=fetch|0001|include-tag|want <2>|have <1>|0000"},
		"v0 done":    {uploadpack.Request{}, "want <2> include-tag|0000|have <1>|done"},
		"v0 no-done": {uploadpack.Request{}, "want <2> include-tag multi_ack_detailed no-done|0000|have <1>|0000"},
	} {
		t.Run(name, func(t *testing.T) {
			history := storeLinearHistory(t, 5)
			history.git.Run(t, "", "-c", "user.name=T", "-c", "user.email=t@example.com", "tag", "--message=tag", "new", history.commits[1].String())
			repotest.CreateRefs(t, repotest.OpenRepository(t, history.store), history.git,
				map[string]object.ID{"refs/tags/new": history.git.ResolveRevision(t, "new")})

			actual, err := sendRequest(t, newService(uploadpack.Options{}), history.repo, test.request, encodePackets(history.expandText(test.body)))

			require.NoError(t, err)
			require.Equal(t, 4, actual.countObjects(t), "a commit, its tree, its blob and the tag")
		})
	}
}
