package uploadpack_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repolog"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// hookedBuffer calls beforeWrite before each write.
type hookedBuffer struct {
	bytes.Buffer
	beforeWrite func()
}

func (b *hookedBuffer) Write(data []byte) (int, error) {
	b.beforeWrite()
	return b.Buffer.Write(data)
}

func TestPruningOfACommitAfterItsUnshallowLineFailsTheFetchOnlyWithoutAGracePeriod(t *testing.T) {
	t.Parallel()
	for _, hasGracePeriod := range []bool{true, false} {
		t.Run(fmt.Sprint("grace period ", hasGracePeriod), func(t *testing.T) {
			history := storeLinearHistory(t, 2)
			for index := 2; index < 5; index++ {
				repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{fmt.Sprint("refs/heads/", index): history.commits[index]})
			}
			state, err := history.repo.Log.ReadState(t.Context(), repolog.Fresh)
			require.NoError(t, err)
			service, repo := newService(uploadpack.Options{}), repotest.OpenRepository(t, history.store)
			if hasGracePeriod {
				history.store = objstore.Intercept(history.store, func(context.Context, objstore.Request, objstore.Sender) (objstore.Response, error) {
					return objstore.Response{}, nil // pruneToFirstPack uses it only to delete packs.
				})
			}
			body := encodeFetch(object.SHA1, history.expandText("want <2>|include-tag|deepen 2147483647|shallow <5>|done|"))
			output := &hookedBuffer{beforeWrite: sync.OnceFunc(func() {
				pruneToFirstPack(t, history, state)
				repo.DiscardCachedPacks(state.Packs)
			})}

			err = service.ServeStateless(t.Context(), repo, requestV2, strings.NewReader(body), output)

			require.Contains(t, output.String(), history.expandText("unshallow <5>"))
			if hasGracePeriod {
				require.NoError(t, err)
				return
			}
			assert.Contains(t, output.String(), "was pruned during the fetch; fetch again")
			repeated, err := sendRequest(t, service, repo, requestV2, body)
			require.NoError(t, err)
			assert.NotContains(t, strings.Join(repeated.lines, "\n"), "unshallow")
		})
	}
}
