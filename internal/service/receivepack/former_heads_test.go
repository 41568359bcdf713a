package receivepack_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/advertise"
)

func TestFormerHeadsSurviveRenamesUntilARewind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, name := objstore.NewMemory(), reponame.Name("acme/app")
		instance, head := maintenancetest.StartInstance(t, store), maintenancetest.NewCommit("root")
		var expected []string
		assertHaves := func() {
			for _, server := range []*maintenancetest.Instance{instance, maintenancetest.StartInstance(t, store)} {
				haves := regexp.MustCompile(`[0-9a-f]{40} \.have`).FindAllString(readAdvertisement(t, server, name, advertise.Client{}), -1)
				assert.ElementsMatch(t, expected, slices.Compact(slices.Sorted(slices.Values(haves))))
				assert.LessOrEqual(t, len(haves), 2*len(expected), "a rename repeats a value only as one of the older heads")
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

func TestBasesBeforeTheLastFormerHeadsAreAdvertised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, name := objstore.NewMemory(), reponame.Name("acme/app")
		instance, heads := maintenancetest.StartInstance(t, store), []maintenancetest.Commit{{}}
		var issuedAt time.Time
		for index := range repostate.MaxFormerHeadCount + 20 {
			heads = append(heads, maintenancetest.NewCommit(fmt.Sprint(index), heads[1:][max(index-1, 0):]...))
			instance.Push(name, "main", heads[index], heads[index+1])
			if index%100 == 0 {
				readAdvertisement(t, instance, name, advertise.Client{})
			} else if index == 5 {
				issuedAt = time.Now()
			}
		}
		root, shallowBase := heads[1].ID.String(), heads[6].ID.String()
		assert.Contains(t, readAdvertisement(t, instance, name, advertise.Client{CredentialIssuedAt: issuedAt}), shallowBase)
		assert.NotContains(t, readAdvertisement(t, instance, name, advertise.Client{}), shallowBase)

		_, err := instance.Node.Admin.Rename(t.Context(), "tester", name, "acme/renamed")
		require.NoError(t, err)
		assert.Contains(t, readAdvertisement(t, maintenancetest.StartInstance(t, store), "acme/renamed", advertise.Client{}), root)
	})
}

func readAdvertisement(t *testing.T, server *maintenancetest.Instance, name reponame.Name, client advertise.Client) string {
	response, err := server.Node.ReceivePack.Advertise(t.Context(), server.Open(name), client, nil)
	require.NoError(t, err)
	var text strings.Builder
	_, err = response.WriteTo(&text)
	require.NoError(t, err)
	return text.String()
}
