package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltrane/packlog/internal/git/lfspointer"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

func TestCommitRequiresTheObjectOfANewLFSPointer(t *testing.T) {
	p := importHistory(t, importedCommit+formatImportedFile("644", ".gitattributes", "*.bin filter=lfs\n"))
	state := p.instance.Sync(testRepository)
	uploaded := repostate.LFSObject{OID: strings.Repeat("0", 64), Size: 1, LFSPrefix: keys.GetLFSPrefix(testRepository, state.CreatedSlot)}
	p.instance.Submit(testRepository, repostate.Operation{ValidatedAt: state.Slot, AddLFSObjects: &repostate.AddLFSObjects{Objects: []repostate.LFSObject{uploaded}}})
	for index, test := range []struct {
		path, option string
		status       int
	}{
		{"uploaded.bin", "none", http.StatusCreated}, {"a/b/missing.bin", "none", http.StatusBadRequest},
		{"allowed.bin", ingest.AllowMissingLFSOption, http.StatusCreated}, {"unfiltered.txt", "none", http.StatusCreated},
	} {
		body := fmt.Sprintf(`{"ref": "branch-%d", "old": "", "message": "m", "push_options": [%q], "changes": [{"path": %q, "content": %q}]}`,
			index, test.option, test.path, lfspointer.ListSpellings(fmt.Sprintf("%064x", index), 1)[0])
		response := sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", body)
		assert.Equal(t, test.status, response.Code, response.Body)
	}
}

func TestCommitRequiresTheObjectOfAStoredPointerThatItFilters(t *testing.T) {
	pointer := lfspointer.ListSpellings(strings.Repeat("a", 64), 1)[0]
	p := importHistory(t, importedCommit+formatImportedFile("644", ".gitattributes", "*.bin filter=lfs\n")+formatImportedFile("644", "a/model.txt", pointer))
	for _, change := range []string{
		`"changes": [{"path": "a/.gitattributes", "content": "*.txt filter=lfs"}]`,
		fmt.Sprintf(`"changes": [{"path": "model.bin", "content": %q}]`, pointer),
		`"patch": "diff --git a/a/model.txt b/model.bin\nsimilarity index 100%\nrename from a/model.txt\nrename to model.bin\n"`,
	} {
		response := sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", `{"ref": "topic", "old": "", "message": "m", `+change+`}`)
		assert.Equal(t, http.StatusBadRequest, response.Code, change)
		assert.Contains(t, response.Body.String(), "missing Git LFS objects", change)
	}
}
