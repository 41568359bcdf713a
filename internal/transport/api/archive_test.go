package api

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func listArchiveHeaders(t *testing.T, input io.Reader) (headers []string) {
	archive := tar.NewReader(input)
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		require.NoError(t, err)
		headers = append(headers, fmt.Sprintf("%c %s %s", header.Typeflag, header.Name, header.PAXRecords["comment"]))
	}
	return headers
}

func TestArchiveHasTheDirectoriesAndTheCommitIDThatGitWrites(t *testing.T) {
	history := importedCommit + "M 160000 " + strings.Repeat("1", 40) + " modules/library\n"
	for _, path := range []string{"a.c", "a/b.c", "a/b/c/d", "a/b/e", "a/bc/d", "a/c", "ab/c", "z"} {
		history += formatImportedFile("644", path, path)
	}
	p := importHistory(t, history)
	for _, prefix := range []string{"", "top/"} {
		for _, path := range []string{".", "a/b"} {
			archive, err := gzip.NewReader(p.getResource("/archive?prefix=" + prefix + "&path=" + path).Body)
			require.NoError(t, err)
			assert.Equal(t, listArchiveHeaders(t, strings.NewReader(p.runGit("archive", "--prefix="+prefix, "main", path))), listArchiveHeaders(t, archive))
		}
	}
}

func TestRevalidationOfARawFileHasItsCurrentMode(t *testing.T) {
	p := importHistory(t, importedCommit+formatImportedFile("644", "run", "a")+importedCommit+formatImportedFile("755", "run", "a"))
	response := p.getResource("/raw?path=run", "If-None-Match", p.getResource("/raw?path=run&revision=main~").Header().Get("ETag"))
	assert.Equal(t, http.StatusNotModified, response.Code)
	assert.Equal(t, "100755", response.Header().Get(modeHeader))
}
