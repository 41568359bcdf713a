package uploadpack_test

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

func TestOpenSessionFetchesOnlyFromAnExistingRepository(t *testing.T) {
	commit := maintenancetest.NewCommit("base")
	want := "want " + commit.ID.String()
	for version, command := range map[protocol.Version]string{
		protocol.Version0: want + "\n0000\ndone\n",
		protocol.Version2: "command=fetch\n0001\n" + want + "\ndone\n0000\n",
	} {
		for _, test := range []struct {
			isRenamed, mayReadTarget bool
			expectedOutput           string
		}{{false, false, "ERR repository not found"}, {true, false, "ERR repository not found"}, {true, true, "PACK"}} {
			synctest.Test(t, func(t *testing.T) {
				store := objstore.NewMemory()
				writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
				writer.Push("acme/app", "main", maintenancetest.Commit{}, commit)
				request := uploadpack.Request{Version: version}
				if test.mayReadTarget {
					request.OpenRenameTarget = reader.Node.Repositories.Open
				}
				input, client := io.Pipe()
				var output strings.Builder
				result := make(chan error)
				go func() {
					result <- reader.Node.UploadPack.ServeStateful(t.Context(), reader.Open("acme/app"), request, input, &output)
				}()
				time.Sleep(time.Second)

				var err error
				if test.isRenamed {
					_, err = writer.Node.Admin.Rename(t.Context(), "admin", "acme/app", "acme/new")
				} else {
					_, err = writer.Node.Admin.Delete(t.Context(), "admin", "acme/app")
				}
				require.NoError(t, err)
				_, err = io.WriteString(client, encodePackets(command))
				require.NoError(t, err)
				require.NoError(t, client.Close())

				assert.Equal(t, test.mayReadTarget, <-result == nil, "%v %+v", version, test)
				assert.Contains(t, output.String(), test.expectedOutput, "%v %+v", version, test)
			})
		}
	}
}
