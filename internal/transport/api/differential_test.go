package api

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/gittest"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/ingest"
)

// repositoryPair holds the same history in stock git and in testRepository.
type repositoryPair struct {
	t        *testing.T
	git      gittest.Git
	instance *maintenancetest.Instance
}

// importHistory takes the input of git fast-import.
func importHistory(t *testing.T, stream string) repositoryPair {
	p := repositoryPair{t, gittest.InitGit(t, object.SHA1), maintenancetest.StartInstance(t, objstore.NewMemory())}
	p.git.Run(t, stream, "fast-import", "--force", "--date-format=raw-permissive")
	request := ingest.Request{Pack: strings.NewReader(p.runGit("pack-objects", "--all", "--stdout"))}
	for name := range strings.FieldsSeq(p.runGit("for-each-ref", "--format=%(refname)")) {
		request.Updates = append(request.Updates, repostate.RefUpdate{Name: name, New: p.git.ResolveRevision(t, name)})
	}
	result, err := p.instance.Node.Ingester.Push(t.Context(), p.instance.Open(testRepository), request)
	require.NoError(t, err)
	require.Zero(t, result.Verdict)
	return p
}

func (p repositoryPair) runGit(arguments ...string) string { return p.git.Run(p.t, "", arguments...) }

func (p repositoryPair) getResource(path string, headers ...string) *httptest.ResponseRecorder {
	return sendRequest(p.t.Context(), p.instance, http.MethodGet, path, "", headers...)
}

// listCommits follows every page.
func (p repositoryPair) listCommits(query string) (ids string) {
	for cursor := ""; ; {
		var page struct {
			pageLink
			Commits []struct{ ID string }
		}
		require.NoError(p.t, json.Unmarshal(p.getResource("/commits?"+query+"&cursor="+cursor).Body.Bytes(), &page))
		for _, commit := range page.Commits {
			ids += commit.ID + "\n"
		}
		if cursor = page.NextCursor; cursor == "" {
			return ids
		}
	}
}

const importedCommit = "commit refs/heads/main\ncommitter C <c@example.com> 1700000000 +0000\ndata 0\n"

func formatImportedFile(mode, path, content string) string {
	return fmt.Sprintf("M %s inline %q\ndata %d\n%s\n", mode, path, len(content), content)
}

// formatRandomHistory has several roots, octopus merges, merges that discard changes, and equal or skewed times.
func formatRandomHistory(seed uint64, commitCount int) string {
	random, stream := rand.New(rand.NewPCG(seed, 0)), new(strings.Builder)
	for mark := 1; mark <= commitCount; mark++ {
		fmt.Fprintf(stream, "reset refs/heads/main\ncommit refs/heads/main\nmark :%d\ncommitter C%[1]d <> %d +0000\ndata 0\n", mark, 1000+mark+random.IntN(9))
		for index, keyword := range []string{"from", "merge", "merge"}[:1+random.IntN(5)/2] {
			if parent := mark - 1 - 2*index - random.IntN(2); parent > 0 {
				fmt.Fprintf(stream, "%s :%d\n", keyword, parent)
			}
		}
		stream.WriteString(formatImportedFile("644", []string{"a", "d/b", "d/e/c"}[random.IntN(3)], fmt.Sprint(random.IntN(3))))
	}
	return stream.String()
}

func TestHistoryEqualsGitLog(t *testing.T) {
	for seed, commitCount := range []int{1, 30, 30, 100, 100, 3000} {
		p := importHistory(t, formatRandomHistory(uint64(seed), commitCount))
		for _, path := range []string{"a", "d", "d/e/c", "absent", "a/below"} {
			actual := p.listCommits(fmt.Sprintf("limit=%d&path=%s", 1+commitCount/10, path))
			require.Equal(t, p.runGit("rev-list", "main", "--", path), actual, "seed %d, path %s", seed, path)
		}
		require.Equal(t, p.runGit("rev-list", "main"), p.listCommits("limit=700"))
	}
}

func TestRevisionsEqualGitRevParse(t *testing.T) {
	p := importHistory(t, formatRandomHistory(1, 40)+"tag v1\nfrom :30\ntagger T <> 1 +0000\ndata 0\n")
	id := p.runGit("rev-parse", "main")
	for _, name := range []string{"main", "v1", id[:7], strings.ToUpper(id[:13]), p.runGit("rev-parse", "v1")[:8], "0000000"} {
		for _, suffix := range []string{"", "~", "^", "^0", "~0", "^2", "^9", "~3^2~", "^^", "^{}", "^{commit}~2", "~999"} {
			expected, _, _ := p.git.TryRun(t, "", "rev-parse", "--verify", name+suffix+"^{commit}")
			var commit struct{ ID string }
			require.NoError(t, json.Unmarshal(p.getResource("/commits/"+url.PathEscape(name+suffix)).Body.Bytes(), &commit))
			assert.Equal(t, strings.TrimSpace(expected), commit.ID, name+suffix)
		}
	}
	// Git is no reference for an overlong ID: 2.39 rejects it, and 2.56 ignores the extra zero.
	assert.Equal(t, http.StatusNotFound, p.getResource("/commits/"+id[:40]+"0").Code)
	for _, query := range []string{"revision=v1..main", "revision=main:a", "revision=main@{1}", "revision=~1", "revision=", "limit=", "recursive="} {
		assert.Equal(t, http.StatusBadRequest, p.getResource("/tree?"+query).Code, query)
	}
}

func TestCommitFieldsEqualGitLog(t *testing.T) {
	for _, test := range []struct{ identity, header, message string }{
		{"Ren\xe9 <r@example.com> 1700000000 +0545", "encoding ISO-8859-1\n", "caf\xe9\n"},
		{"A <a> 1700000000 -0930", "encoding Shift_JIS\n", "\x93\xfa\x96\x7b"},
		{"A <a> 1700000000 +1400", "encoding cp1251\n", "\xe4\xe0\r\n"},
		{"A  B. <> 5000000000 +0100", "encoding unknown\n", ""},
	} {
		p := importHistory(t, fmt.Sprintf("commit refs/heads/main\ncommitter %s\n%sdata %d\n%s\n", test.identity, test.header, len(test.message), test.message))
		var commit struct {
			Author  struct{ Name, Email, Time string }
			Message string
		}
		require.NoError(t, json.Unmarshal(p.getResource("/commits/main").Body.Bytes(), &commit))
		assert.Equal(t, p.runGit("log", "--format=format:{{%an %ae %aI} %B}", "main"), fmt.Sprint(commit))
	}
}

// listArchivedFiles omits directories, and the permissions that a umask changes.
func listArchivedFiles(t *testing.T, input io.Reader) (files []string) {
	for archive := tar.NewReader(input); ; {
		header, err := archive.Next()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return files
		}
		if content, _ := io.ReadAll(archive); header.Typeflag == tar.TypeReg || header.Typeflag == tar.TypeSymlink {
			files = append(files, fmt.Sprintf("%q %o %d %q %q", header.Name, header.Mode&0o755, header.ModTime.Unix(), header.Linkname, content))
		}
	}
}

func TestPatchesAndArchivesEqualThoseOfGit(t *testing.T) {
	before, after := importedCommit, importedCommit+"M 160000 "+strings.Repeat("1", 40)+" submodule\nD deleted\n"
	for _, file := range [][5]string{
		{"mode", "644", "a\n", "755", "a\n"}, {"type", "644", "a", "120000", "a"}, {"no newline", "644", "a\n", "644", "a"},
		{"é \"\t\\", "644", "a\r\n", "755", "b\r\n"}, {strings.Repeat("long/", 60) + "x", "644", "a\n", "644", ""},
	} {
		before, after = before+formatImportedFile(file[1], file[0], file[2]), after+formatImportedFile(file[3], file[0], file[4])
	}
	p := importHistory(t, before+formatImportedFile("644", "deleted", "")+after+importedCommit+formatImportedFile("755", "mode", "\x00"))
	assert.Equal(t, p.runGit("diff", "--full-index", "--no-renames", "main~2", "main~"), p.getResource("/diff?to=main~").Body.String())

	shallow := gittest.InitGit(t, object.SHA1) // It lacks the old blob, so the patch must hold it.
	shallow.Run(t, "", "fetch", "--depth=1", "file://"+p.git.Directory, "main")
	shallow.Run(t, "", "read-tree", "FETCH_HEAD")
	shallow.Run(t, p.getResource("/diff").Body.String(), "apply", "--cached", "--reverse")
	assert.Equal(t, p.runGit("rev-parse", "main~^{tree}"), shallow.Run(t, "", "write-tree"))

	archive, err := gzip.NewReader(p.getResource("/archive?prefix=top").Body)
	require.NoError(t, err)
	assert.Equal(t, listArchivedFiles(t, strings.NewReader(p.runGit("archive", "--prefix=top/", "main"))), listArchivedFiles(t, archive))
}

func TestCommitCanBeCheckedOutUnmodified(t *testing.T) {
	p := importHistory(t, importedCommit+formatImportedFile("120000", "link", "a")+formatImportedFile("644", ".gitattributes", "*.csv filter=lfs\n*.txt text\n"))
	pointer := `version https://git-lfs.github.com/spec/v1\noid sha256:` + strings.Repeat("1", 64) + `\nsize 1\n`
	for index, test := range [][2]string{
		{`"path": "link", "content": "b"`, "is a symbolic link"},
		{`"path": "link", "content": "", "mode": "120000"`, "target must have"},
		{`"path": "link", "content": "b", "mode": "120000"`, `"slot"`},
		{`"path": "d/a.csv", "content": "1"`, "has the attribute filter=lfs"},
		{`"path": "a.csv", "content": "1"}, {"path": ".gitattributes", "delete": true`, `"slot"`},
		{`"path": "a.txt", "content": "a\r\nb\r"`, `"slot"`},
		{`"content": "", "path": "` + strings.Repeat("n", 256) + `"`, "more than 255 bytes"},
	} {
		body := fmt.Sprintf(`{"ref": "b%d", "old": "", "message": "m", "changes": [{%s}]}`, index, test[0])
		assert.Contains(t, sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", body).Body.String(), test[1])
	}
	assert.Equal(t, "a\nb\r", p.getResource("/raw?revision=b5&path=a.txt").Body.String())
	body := `{"ref": "pointer", "old": "", "message": "m", "changes": [{"path": "a.csv", "content": "` + pointer + `"}]}`
	assert.NotContains(t, sendRequest(t.Context(), p.instance, http.MethodPost, "/commits", body).Body.String(), "has the attribute")
}

func TestRawFileServesOneRange(t *testing.T) {
	p := importHistory(t, importedCommit+formatImportedFile("644", "a", "01234"))
	for byteRange, expected := range map[string]string{
		"1-2": "206 bytes 1-2/5 12", "3-": "206 bytes 3-4/5 34", "-1": "206 bytes 4-4/5 4", "0-99": "206 bytes 0-4/5 01234",
		"2-1": "200  01234", "0-1,3-4": "200  01234", "5-": `416 bytes */5 {"cod`,
	} {
		response := p.getResource("/raw?path=a", "Range", "bytes="+byteRange)
		assert.Equal(t, expected, fmt.Sprintf("%d %s %.5s", response.Code, response.Header().Get("Content-Range"), response.Body))
	}
	assert.Equal(t, http.StatusOK, p.getResource("/raw?path=a", "Range", "bytes=1-", "If-Range", `"other"`).Code)
}
