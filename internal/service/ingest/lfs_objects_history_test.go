package ingest_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestPointerSearchCoversManyVersionsOfTheAttributes(t *testing.T) {
	for fileName, isRejected := range map[string]bool{"fixture.txt": false, "model-0.bin": true, "model-19.bin": true, "model-39.bin": true} {
		runWithStore(t, func(t *testing.T, store objstore.Store) {
			var history []testObject
			for version := range 40 {
				attributes := strings.Repeat("# A comment.\n", 10_000) + fmt.Sprintf("model-%d.bin filter=lfs\n", version)
				objects := newFileSnapshot(map[string]string{".gitattributes": attributes, fileName: formatPointer(modelOID)})
				objects[0] = newCommit(objects[1], history[:min(version, 1)]...)
				history = append(slices.DeleteFunc(objects, func(added testObject) bool {
					return slices.ContainsFunc(history, func(existing testObject) bool { return existing.id == added.id })
				}), history...)
			}
			server := startInstance(t, store, ingest.Options{})
			message := server.createCheckedRef(mainBranch, history)
			if isRejected {
				require.Contains(t, message, modelOID, fileName)
			} else {
				require.Empty(t, message)
			}
		})
	}
}

func TestPointerSearchCoversOneRulePerFile(t *testing.T) {
	runWithStore(t, func(t *testing.T, store objstore.Store) {
		var attributes strings.Builder
		for index := range 20_000 {
			fmt.Fprintf(&attributes, "model[[:space:]]%d.bin filter=lfs\n", index)
		}
		files := map[string]string{".gitattributes": attributes.String()}
		for index := range 500 {
			files[fmt.Sprintf("fixture of the parser of pointers %d.bin", index)] = formatPointer(fmt.Sprintf("%064x", index))
		}
		require.Empty(t, startInstance(t, store, ingest.Options{}).createCheckedRef(mainBranch, newFileSnapshot(files)))
	})
}
