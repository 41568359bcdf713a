package uploadpack_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

// storeEditedFiles stores two commits. The second shortens every other file, so a
// clone of it alone copies some files and encodes the others again.
func storeEditedFiles(t *testing.T, sizes []int) *linearHistory {
	history := &linearHistory{git: gittest.InitGit(t, object.SHA1), store: objstore.NewMemory()}
	history.git.Run(t, "", "config", "core.compression", "0")
	var stream strings.Builder
	for version := range 2 {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter C <c@example.com> %d +0000\ndata 0\n", 100+version)
		for index := 0; index < len(sizes); index += 1 + version {
			content := make([]byte, sizes[index]-8*version)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content)
			fmt.Fprintf(&stream, "M 644 inline file%d\ndata %d\n%s\n", index, len(content), content)
		}
	}
	history.git.Run(t, stream.String(), "fast-import", "--quiet", "--depth=0")
	history.commits = history.git.ListIDs(t, "", "rev-list", "--reverse", "main")
	history.repo = repotest.OpenRepository(t, history.store)
	repotest.CreateRefs(t, history.repo, history.git, map[string]object.ID{"refs/heads/main": history.commits[1]})
	return history
}

func TestStalledCloneHoldsNoMemoryAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, heldByOthers = 1 << 30, 300 << 20
		sizes := append([]int{9 << 20}, slices.Repeat([]int{1 << 20}, 40)...)
		history := storeEditedFiles(t, sizes)
		ctx, memory := admissiontest.NewContext(t, admission.Memory, capacity)
		_, err := memory.Acquire(t.Context(), heldByOthers)
		require.NoError(t, err)
		client, output := io.Pipe()
		go func() {
			request := strings.NewReader(history.encodeFetch("want <2>|deepen 1"))
			output.CloseWithError(newService(uploadpack.Options{}).ServeStateless(ctx, history.repo, requestV2, request, output))
		}()

		var received bytes.Buffer
		for err == nil {
			_, err = io.CopyN(&received, client, 3<<20)
			time.Sleep(time.Minute)
			require.EqualValues(t, heldByOthers, memory.GetUsage().Held, "after %d bytes", received.Len())
		}

		require.ErrorIs(t, err, io.EOF)
		indexed, err := pack.Index(t.Context(), bytes.NewReader(decodeResponse(t, received.Bytes()).pack), pack.IndexOptions{})
		require.NoError(t, err)
		assert.Len(t, indexed.Entries, 2+len(sizes))
	})
}
