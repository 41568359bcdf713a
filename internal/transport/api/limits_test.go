package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/admission/admissiontest"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
)

func newLimitedContext(t *testing.T, maxRequestMemory int64) context.Context {
	pools := map[admission.Resource]admission.PoolOptions{admission.Memory: {Capacity: 2 * maxRequestMemory}}
	return admission.NewBudget(admission.BudgetOptions{Pools: pools, MaxRequestMemory: maxRequestMemory}).NewContext(t.Context(), testRepository, admission.High)
}

// addFileGrid returns the entries of directoryCount directories, which each hold the same 200 files "NNN.go".
func (h *literalHistory) addFileGrid(directoryCount int) (entries string) {
	var files string
	blob := h.addObject(object.TypeBlob, "a\n")
	for index := range 200 {
		files += formatEntry(object.ModeFile, fmt.Sprintf("%03d.go", index), blob)
	}
	directory := h.addObject(object.TypeTree, files)
	for index := range directoryCount {
		entries += formatEntry(object.ModeTree, fmt.Sprintf("%03d", index), directory)
	}
	return entries
}

func TestComparisonIsRefusedOnlyIfItsRenameCandidatesExceedTheMemoryLimit(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "many", h.addFileGrid(100))
		h.createBranch(t, "moved", formatEntry(object.ModeTree, "moved", h.addObject(object.TypeTree, h.addFileGrid(100))))
		entries, directory := h.nestEntries(h.addFileGrid(20), 19)
		h.createBranch(t, "deep", entries)
		for path, expectedStatus := range map[string]int{
			"/changes?renames&from=many&to=moved":        http.StatusRequestEntityTooLarge,
			"/changes?renames&to=many":                   http.StatusOK,
			"/changes?renames&to=deep&path=" + directory: http.StatusOK,
			"/changes?to=many&path=*099/199.go":          http.StatusOK,
			"/changes?to=deep&path=" + directory + "*":   http.StatusOK,
		} {
			response := sendRequest(newLimitedContext(t, 8<<20), h.Instance, http.MethodGet, path, "")
			assert.Equal(t, expectedStatus, response.Code, "%.60s", path)
			assert.Equal(t, expectedStatus != http.StatusOK, strings.Contains(response.Body.String(), "the limit is 8.0 MiB"), "%.60s", path)
		}
		h.requireMemoryWait(t, 8<<20, http.MethodGet, "/changes?renames&to=deep&path="+directory, "")
	})
}

func TestRenamesAboveTheMemoryLimitEqualThoseOfAWholeList(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		text := strings.Repeat("A line.\n", 20)
		addDirectory := func(name string) string {
			return formatEntry(object.ModeTree, name, h.addObject(object.TypeTree, h.addFileGrid(8)))
		}
		base := h.createBranch(t, "base", addDirectory("a")+h.addFileEntry("deleted", "1")+h.addFileEntry("edited", "2")+h.addFileEntry("old", text))
		h.createBranch(t, "main", h.addFileEntry("added", "3")+addDirectory("b")+h.addFileEntry("edited", "4")+h.addFileEntry("new", text+"5\n"), base)
		afterKey := cursor{Key: []byte("b/006/100.go")}.toLink().NextCursor
		paths := []string{"/diff?renames&to=main", "/diff?renames&to=main&path=*1.go", "/changes?renames&to=main", "/changes?renames&to=main&limit=1000&cursor=" + afterKey}
		var bodies []string
		for _, path := range paths { // A whole list would be cached, so these come first.
			response := sendRequest(newLimitedContext(t, 1400<<10), h.Instance, http.MethodGet, path, "")
			require.Equal(t, http.StatusOK, response.Code, response.Body)
			bodies = append(bodies, response.Body.String())
		}
		require.Contains(t, bodies[0], "rename from old\nrename to new\n")
		for index, path := range paths {
			assert.Equal(t, computeETag(sendRequest(t.Context(), h.Instance, http.MethodGet, path, "").Body.Bytes()), computeETag([]byte(bodies[index])), path)
		}
	})
}

func TestArchiveAboveTheMemoryLimitIsListedInPages(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		link := formatEntry(object.ModeSymlink, "long-link", h.addObject(object.TypeBlob, strings.Repeat("x", 5000)))
		h.createBranch(t, "main", formatEntry(object.ModeTree, "src", h.addObject(object.TypeTree, h.addFileGrid(45)+link)))
		const path = "/archive?path=src&prefix=out"
		expected := sendRequest(t.Context(), h.Instance, http.MethodGet, path, "")
		actual := sendRequest(newLimitedContext(t, 2<<20), h.Instance, http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, actual.Code)
		assert.Equal(t, computeETag(expected.Body.Bytes()), computeETag(actual.Body.Bytes()))

		entries, _ := h.nestEntries(h.addFileGrid(200), 19) // Each path counts 30 times.
		h.createBranch(t, "deep", entries)
		response := sendRequest(newLimitedContext(t, 64<<20), h.Instance, http.MethodGet, "/archive?revision=deep", "")
		assert.Contains(t, response.Body.String(), "the limit is 1000000")
	})
}

func TestBlameListsNoOtherAddedFiles(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		root := h.createBranch(t, "root", h.addFileEntry("old", "text\n"))
		h.createBranch(t, "main", h.addFileGrid(100)+h.addFileEntry("renamed", "text\n"), root)
		response := sendRequest(newLimitedContext(t, 8<<20), h.Instance, http.MethodGet, "/blame?revision=main&path=renamed", "")
		assert.Contains(t, response.Body.String(), fmt.Sprintf(`"commit":"%s","path":"old"`, root))
	})
}

func TestBlameFollowsARenameAmongDeletionsAboveTheMemoryOfAList(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		root := h.createBranch(t, "root", h.addFileGrid(20)+h.addFileEntry("old", "text\n"))
		h.createBranch(t, "main", h.addFileEntry("copy", "text\n")+h.addFileEntry("renamed", "text\n"), root)
		response := sendRequest(newLimitedContext(t, 1400<<10), h.Instance, http.MethodGet, "/blame?revision=main&path=renamed", "")
		assert.Contains(t, response.Body.String(), fmt.Sprintf(`"commit":"%s","path":"old"`, root))
	})
}

func TestDiffWithAWildcardCostsAsMuchAsWithout(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", h.addFileGrid(odbtest.ScaleCount(100, 50)))
		var patches [2]string
		plainBytes := odbtest.MeasureAllocation(func() { patches[0] = sendRequest(t.Context(), h.Instance, http.MethodGet, "/diff", "").Body.String() })
		wildcardBytes := odbtest.MeasureAllocation(func() {
			patches[1] = sendRequest(t.Context(), h.Instance, http.MethodGet, "/diff?path=*.go", "").Body.String()
		})
		assert.Equal(t, computeETag([]byte(patches[0])), computeETag([]byte(patches[1])))
		assert.Less(t, wildcardBytes, 2*plainBytes)
	})
}

func TestPagesOfAWildcardListEveryMatchOnce(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", formatEntry(object.ModeTree, "src", h.addObject(object.TypeTree, h.addFileGrid(30))))
		var expected, actual []string
		for index := range 30 {
			expected = append(expected, fmt.Sprintf("src/%03d/111.go", index))
		}
		for cursor, isLast := "", false; !isLast; isLast = cursor == "" {
			var page struct {
				pageLink
				Changes []struct{ Path string }
			}
			response := sendRequest(t.Context(), h.Instance, http.MethodGet, "/changes?path=src/*111.go&limit=13&cursor="+cursor, "")
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &page))
			for _, change := range page.Changes {
				actual = append(actual, change.Path)
			}
			cursor = page.NextCursor
		}
		assert.Equal(t, expected, actual)
	})
}

func TestReadReservesTheInflatedSizeOfTreesAndTags(t *testing.T) {
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		var entries strings.Builder
		blob := h.addObject(object.TypeBlob, "a\n")
		for index := range 1000 {
			entries.WriteString(formatEntry(object.ModeFile, fmt.Sprintf("%03d%02000d", index, 0), blob))
		}
		large := h.createBranch(t, "main", entries.String()+formatEntry(object.ModeFile, "file", blob))
		tag := h.addObject(object.TypeTag, fmt.Sprintf("object %s\ntype commit\ntag v1\ntagger T <t> 1 +0000\n\n%02000000d\n", large, 0))
		h.createBranch(t, "small", h.addFileEntry("other", "b\n"), large)
		for _, path := range []string{
			"/tree?limit=1", "/tree?limit=1&recursive", "/raw?path=file", "/changes?limit=1", "/commits?path=file", "/commits/" + tag.String(),
		} {
			time.Sleep(time.Hour) // The caches expire.
			sendRequest(t.Context(), h.Instance, http.MethodGet, "", "")
			h.requireMemoryWait(t, 4<<20, http.MethodGet, path, "")
		}
	})
}

func TestReadHoldsNoCommitGraphWhileItWaitsForMemory(t *testing.T) {
	const commitCount, requestCount, capacity = 9000, 2, 1 << 30
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		signature, tip := []byte("Test <> 1700000000 +0000"), h.createBranch(t, "main", "")
		for range commitCount {
			commit := object.Commit{Tree: object.SHA1.HashObject(object.TypeTree, nil), Parents: []object.ID{tip}, Author: signature, Committer: signature}
			tip = h.addObject(object.TypeCommit, string(object.EncodeCommit(commit)))
		}
		h.createBranch(t, "topic", "", tip)
		const path = "/commits?revision=topic&exclude=main"
		time.Sleep(time.Minute)
		expected := sendRequest(t.Context(), h.Instance, http.MethodGet, path, "").Body.String()
		ctx, pool := admissiontest.NewContext(t, admission.Memory, capacity)
		lease, err := pool.Acquire(t.Context(), capacity-h.Open(testRepository).EstimateReadMemory())
		require.NoError(t, err)

		heapBefore := measureLiveHeap()
		var clients sync.WaitGroup
		for range requestCount {
			clients.Go(func() {
				assert.Equal(t, expected, sendRequest(ctx, h.Instance, http.MethodGet, path, "").Body.String())
			})
		}
		time.Sleep(time.Second)
		assert.Equal(t, requestCount, pool.GetUsage().WaitingCount)
		assert.Less(t, (measureLiveHeap()-heapBefore)/requestCount, int64(256<<10))
		lease.Release()
		clients.Wait()
	})
}

func TestColdInstanceAcceptsTheCommitsOfAWarmOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		maintenancetest.StartInstance(t, store).Push(testRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
		body := strings.Replace(smallCommitBody, `"y"`, `"`+strings.Repeat("y", 1<<20)+`"`, 1)
		response := sendRequest(newLimitedContext(t, 12<<20), maintenancetest.StartInstance(t, store), http.MethodPost, "/commits", body)
		assert.Equal(t, http.StatusCreated, response.Code, response.Body)
	})
}

func TestLongFieldsOfACommitNeedNoMoreMemoryThanLetters(t *testing.T) {
	const size = 1 << 20
	runWithHistory(t, func(t *testing.T, h *literalHistory) {
		h.createBranch(t, "main", "")
		measureCommit := func(parent, path string, expectedStatus int) int64 {
			body := fmt.Sprintf(`{"ref": "topic", "old": "", "message": "m", "parents": [%q], "changes": [{"path": %q, "content": ""}]}`, parent, path)
			return odbtest.MeasureAllocation(func() {
				assert.Equal(t, expectedStatus, sendRequest(t.Context(), h.Instance, http.MethodPost, "/commits", body).Code, "%.20s %.20s", parent, path)
			})
		}
		maxBytes := measureCommit("main", strings.Repeat("a", size), http.StatusBadRequest) + 3*size
		assert.Less(t, measureCommit("main"+strings.Repeat("~", size), "a", http.StatusBadRequest), maxBytes)
		assert.Less(t, measureCommit("main", strings.Repeat("a/", size/2), http.StatusBadRequest), maxBytes)
		assert.Less(t, measureCommit("main", strings.Repeat("/", size), http.StatusBadRequest), maxBytes)
		measureCommit("main"+strings.Repeat("^0", 1001), "a", http.StatusBadRequest)
		measureCommit("main"+strings.Repeat("^0", 1000), "a"+strings.Repeat("/", size)+"b", http.StatusCreated)
	})
}
