package uploadpack_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repotest"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestFetchV0FollowsARenameAfterItsAdvertisement(t *testing.T) {
	// Each request makes an instance with cached state find the rename in another step.
	for name, suffix := range map[string]string{
		"unknown shallow commit": "\nshallow " + strings.Repeat("1", 40) + "\n0000\ndone\n",
		"unknown have":           "\n0000\nhave " + strings.Repeat("1", 40) + "\ndone\n",
		"include-tag":            " include-tag\n0000\ndone\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, git := objstore.NewMemory(), gittest.InitGit(t, object.SHA1)
			var instances [2]*node.Node
			for index := range instances {
				var err error
				instances[index], err = node.New(store, node.Options{})
				require.NoError(t, err)
				t.Cleanup(instances[index].Close)
			}
			source, tip := instances[0].Repositories.Open("test/old"), commitFiles(t, git, object.ID{}, 1, "text")
			repotest.CreateRefs(t, source, git, map[string]object.ID{"refs/heads/main": tip})
			_, err := instances[1].Admin.Rename(t.Context(), "", source.Name, "test/new")
			require.NoError(t, err)

			request := uploadpack.Request{OpenRenameTarget: instances[0].Repositories.Open}
			answer, err := sendRequest(t, instances[0].UploadPack, source, request, encodePackets("want "+tip.String()+suffix))
			require.NoError(t, err)
			require.Equal(t, []string{"NAK"}, answer.lines)
			require.Equal(t, 4, answer.countObjects(t))
		})
	}
}
