package uploadpack_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestFetchContinuesIfARenameEndsAfterItsSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, commit := objstore.NewMemory(), maintenancetest.NewCommit("first")
		writer := maintenancetest.StartInstance(t, store)
		writer.Push("test/old", "main", maintenancetest.Commit{}, commit)
		writer.Submit("test/old", repostate.Operation{Freeze: &repostate.Freeze{Target: "test/new"}})
		writer.Submit("test/old", repostate.Operation{AddPin: &repostate.AddPin{Holder: "test/new"}})
		renamed := make(chan struct{})
		startRename := sync.OnceFunc(func() {
			go func() {
				defer close(renamed)
				_, err := writer.Node.Admin.Rename(t.Context(), "", "test/old", "test/new")
				assert.NoError(t, err)
			}()
		})
		reader := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
			if strings.HasSuffix(request.Key, ".pack") {
				startRename()
				<-renamed
			}
			return send(ctx)
		}))
		request := uploadpack.Request{Version: requestV2.Version, OpenRenameTarget: reader.Open}
		body := encodePackets("command=fetch\n0001\nwant " + commit.ID.String() + "\ninclude-tag\ndone\n0000\n")
		answer, err := sendRequest(t, reader.Node.UploadPack, reader.Open("test/old"), request, body)
		require.NoError(t, err)
		require.Equal(t, 3, answer.countObjects(t))
	})
}
