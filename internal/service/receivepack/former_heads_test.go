package receivepack_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/advertise"
)

func TestFormerHeadsSurviveRenamesUntilARewind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, name := objstore.NewMemory(), reponame.Name("acme/app")
		instance, head := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("root")
		var expected []string
		assertHaves := func() {
			for _, server := range []*maintenancetest.Instance{instance, maintenancetest.StartInstance(t, store)} {
				response, err := server.Node.ReceivePack.Advertise(t.Context(), server.Open(name), advertise.Client{}, nil)
				require.NoError(t, err)
				var text strings.Builder
				_, err = response.WriteTo(&text)
				require.NoError(t, err)
				assert.Equal(t, expected, regexp.MustCompile(`[0-9a-f]{40} \.have`).FindAllString(text.String(), -1))
			}
		}
		fastForward := func() {
			next := maintenancetest.NewCommit(head.ID.String(), head)
			instance.Push(name, "main", head, next)
			expected, head = append(expected, head.ID.String()+" .have"), next
			assertHaves()
		}
		instance.Push(name, "main", maintenancetest.Commit{}, head)
		for index := range 3 {
			fastForward()
			target := reponame.Name(fmt.Sprint("acme/renamed-", index))
			_, err := instance.Node.Admin.Rename(t.Context(), "tester", name, target)
			require.NoError(t, err)
			name = target
			assertHaves()
		}
		maintenancetest.RequireIntact(t, store, name)

		unrelated := maintenancetest.NewCommit("unrelated")
		instance.Push(name, "main", head, unrelated)
		expected, head = nil, unrelated
		assertHaves()
		fastForward()
	})
}
