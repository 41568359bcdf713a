package uploadpack_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestLongWalkWaitsForItsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitCount, capacity, busyTime = 5000, 1 << 30, 10 * time.Second
		git := gittest.InitGit(t, object.SHA1)
		var stream strings.Builder
		for index := range commitCount {
			fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\n", 100+index)
		}
		git.Run(t, stream.String(), "fast-import", "--quiet")
		commits := git.ListIDs(t, "", "rev-list", "main")
		history := &linearHistory{git: git, commits: []object.ID{commits[commitCount-1], commits[0]}, repo: repotest.OpenRepository(t, objstore.NewMemory())}
		repotest.CreateRefs(t, history.repo, git, map[string]object.ID{"refs/heads/main": commits[0]})

		for _, test := range []struct {
			request             string
			isLong              bool
			expectedObjectCount int
		}{
			{"want <2>|deepen 100", false, 101},
			{"want <2>|deepen 4900", true, 4901},
			{"want <2>|have <1>", true, commitCount - 1},
			{"want <2>|have <2>|shallow <2>|deepen 2147483647|done", true, commitCount - 1},
		} {
			ctx, memory := admissiontest.NewContext(t, admission.Memory, capacity)
			others, err := memory.Acquire(t.Context(), capacity-history.repo.EstimateReadMemory()-10<<10)
			require.NoError(t, err)
			time.AfterFunc(busyTime, others.Release)
			var output bytes.Buffer
			startedAt := time.Now()

			require.NoError(t, newService(uploadpack.Options{}).ServeStateless(ctx, history.repo, requestV2, strings.NewReader(history.encodeFetch(test.request)), &output))

			assert.Equal(t, test.isLong, time.Since(startedAt) >= busyTime, test.request)
			received := decodeResponse(t, output.Bytes())
			assert.Equal(t, test.expectedObjectCount, received.countObjects(t), test.request)
		}
	})
}
