package ingest_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestEmptyServerURLDoesNotAdmitMissingObjects(t *testing.T) {
	for _, config := range []string{"[lfs]\nurl =\n[other]\n", "[lfs]\r\nurl = \"\"\r\n", "[lfs]\nurl = # none\n"} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			files := map[string]string{".gitattributes": lfsAttributes, ".lfsconfig": config, "model.bin": formatPointer(modelOID)}
			require.Contains(t, startInstance(t, store, ingest.Options{}).createCheckedRef(mainBranch, newFileSnapshot(files)), modelOID, config)
		})
	}
}

func TestPointerWithAnotherSizeThanItsObjectIsRejected(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		server, base := startInstance(t, store, ingest.Options{}), newSnapshot("base")
		server.updateRef(mainBranch, object.ID{}, base[0].id, base...)
		server.registerLFSObject(modelOID)
		files := map[string]string{".gitattributes": lfsAttributes, "model.bin": strings.Replace(formatPointer(modelOID), "size ", "size 9", 1)}
		require.Contains(t, server.createCheckedRef(topicBranch, newFileSnapshot(files)), modelOID)
	})
}
