package api

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
)

func formatMarkedCommit(mark int, parents []int, files ...string) string {
	text := fmt.Sprintf("commit refs/heads/main\nmark :%d\ncommitter C <c@example.com> %d +0000\ndata 0\n", mark, 1700000000+mark)
	for index, parent := range parents {
		text += fmt.Sprintf("%s :%d\n", []string{"from", "merge"}[min(index, 1)], parent)
	}
	return text + "deleteall\n" + strings.Join(files, "")
}

func TestBlameChoosesTheParentAndTheLinesThatGitDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		formatFile := func(content string) string { return formatImportedFile("644", "file", content) }
		formatMerge := func(first, second, merged string) string {
			return formatMarkedCommit(1, nil, formatFile("1\n")) + formatMarkedCommit(2, []int{1}, first) + formatMarkedCommit(3, []int{1}, second) + formatMarkedCommit(4, []int{2, 3}, merged)
		}
		formatEdit := func(before, after string) string {
			return formatMarkedCommit(1, nil, formatFile("1\n2\n")) + formatMarkedCommit(2, []int{1}, formatFile(before)) + formatMarkedCommit(3, []int{2}, formatFile(after))
		}
		plain, executable := formatFile("1\n2\n"), formatImportedFile("755", "file", "1\n2\n")
		for description, history := range map[string]string{
			"only the second parent has the mode":     formatMerge(plain, executable, executable),
			"only the first parent has the mode":      formatMerge(executable, plain, executable),
			"the first parent has it at another path": formatMerge(formatImportedFile("644", "former", "1\n2\n"), plain, plain),
			"the first parent has it as a link":       formatMerge(formatImportedFile("120000", "file", "1\n2\n"), plain, plain),
			"an earlier version has a NUL byte":       formatEdit("1\n\x00\n2\n3\n", "1\n0\n2\n3\n"),
			"two oversized versions have its lines": formatEdit("1\n"+strings.Repeat("\n", 500_001)+"2\n3\n", "1\n"+strings.Repeat("\n", 500_001)+"2\n3\n4\n") +
				formatMarkedCommit(4, []int{3}, formatFile("1\n2\n3\n4\n5\n")),
			"an oversized version has one of its lines":  formatEdit(strings.Repeat("\n", 500_001)+"a\n", "a\nb\n"),
			"an oversized version has none of its lines": formatEdit(strings.Repeat("\n", 2_000_001)+strings.Repeat("x", 100_000)+"a\n", "a\nb\n"),
		} {
			p := importHistory(t, history)
			var expected, actual []string
			for _, match := range regexp.MustCompile(`(?m)^([0-9a-f]{40} \d+)`).FindAllStringSubmatch(p.runGit("blame", "--porcelain", "main", "--", "file"), -1) {
				expected = append(expected, match[1])
			}
			for _, origin := range listItems[map[string]any](p, "/blame?path=file", "ranges") {
				for index := 0.0; index < origin["line_count"].(float64); index++ {
					actual = append(actual, fmt.Sprint(origin["commit"], " ", origin["original_line"].(float64)+index))
				}
			}
			assert.Equal(t, expected, actual, description)
		}

		response := importHistory(t, formatEdit(strings.Repeat("\n", 2_000_001)+"a\n", "a\nb\n")).getResource("/blame?path=file")
		assert.Equal(t, http.StatusBadRequest, response.Code)
		assert.Contains(t, response.Body.String(), "earlier version")
	})
}

func TestBlameMapsIdentitiesAsGitDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const mailmap = "# Comment <name@example.com>\nProper Name <NAME@example.com>\n<proper@example.com> <email@example.com>\r\n" +
			"Both <both-new@example.com> <both@example.com> # comment\nBy Name <by-name@example.com> OLD <shared@example.com>\nDefault <shared@example.com>\n" +
			"Only Name <only@example.com> Old <only@example.com>\nFirst <twice@example.com>\n<second@example.com> <twice@example.com>\nNo Email <none@example.com> <>\ninvalid <\n"
		for _, identity := range []string{
			"Old <name@Example.com>", "Old <email@example.com>", "Old <both@example.com>", "Old <shared@example.com>", "Other <shared@example.com>",
			"Other <only@example.com>", "Old <twice@example.com>", "Old <>", "Old <unmapped@example.com>",
		} {
			p := importHistory(t, fmt.Sprintf("commit refs/heads/main\ncommitter %s 1700000000 +0100\ndata 0\n", identity)+formatImportedFile("644", "file", "1\n")+
				importedCommit+formatImportedFile("644", ".mailmap", mailmap))
			p.runGit("config", "mailmap.blob", "main:.mailmap") // The default of a bare repository.
			commits := listItems[struct {
				Author, Committer struct{ Name, Email, Time string }
			}](p, "/blame?revision=main~&path=file", "commits")
			require.Len(t, commits, 1)
			assert.Equal(t, p.runGit("log", "--format=format:{{%aN %aE %aI} {%cN %cE %cI}}", "main~"), fmt.Sprint(commits[0]))
		}
	})
}

func TestBlameIsChargedForALargeMailmapByItsLines(t *testing.T) {
	t.Parallel()
	var mailmap strings.Builder
	for index := range 60_000 {
		fmt.Fprintf(&mailmap, "Proper Name <proper@example.com> <old%d@example.com>\n", index)
	}
	require.Greater(t, mailmap.Len(), 3_000_000)
	synctest.Test(t, func(t *testing.T) {
		p := importHistory(t, "commit refs/heads/main\ncommitter Old <old59999@example.com> 1700000000 +0100\ndata 0\n"+
			formatImportedFile("644", "file", "1\n")+formatImportedFile("644", ".mailmap", mailmap.String()))
		// The first limit is that of one request at the smallest memory limit. The second holds the file, but not its entries.
		for maxRequestMemory, expectedStatus := range map[int64]int{128 << 20: http.StatusOK, 24 << 20: http.StatusRequestEntityTooLarge} {
			budget := admission.NewBudget(admission.BudgetOptions{
				Pools: map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: maxRequestMemory}}, MaxRequestMemory: maxRequestMemory,
			})
			response := sendRequest(budget.NewContext(t.Context(), testRepository, admission.High), p.instance, http.MethodGet, "/blame?path=file", "")
			require.Equal(t, expectedStatus, response.Code, response.Body.String())
			assert.Equal(t, expectedStatus == http.StatusOK, strings.Contains(response.Body.String(), "Proper Name"))
		}
	})
}
