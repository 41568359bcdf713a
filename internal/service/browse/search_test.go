package browse_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/grep"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/repository/odb/odbtest"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/browse"
)

func TestSearchPageEndsInsideAFileAfterItsTimeLimit(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, fixture *odbtest.Fixture) {
		block := "1\n" + strings.Repeat(strings.Repeat("a", 999)+"\n", 100)
		tip := fixture.AddCommit(map[string]object.ID{"file": fixture.AddObject(object.TypeBlob, "file", []byte(strings.Repeat(block, 3)))})
		fixture.AddPack(fixture.ListReachable([]object.ID{tip}), nil)
		reader := browse.NewReader(nil, &repostate.State{}, fixture.OpenColdView())
		reader.ReserveMemory = func(int64) error {
			time.Sleep(time.Minute) // The time of each page ends before its first line.
			return nil
		}
		matcher, err := grep.Compile(`\d`, grep.Options{})
		require.NoError(t, err)

		var lineNumbers []int
		query, pageCount := browse.SearchQuery{Tree: fixture.GetTree(tip), Matcher: matcher, Limit: 100}, 0
		for ; pageCount == 0 || query.Start != (browse.SearchPosition{}); pageCount++ {
			page, err := reader.SearchFiles(t.Context(), query)
			require.NoError(t, err)
			for _, match := range page.Matches {
				lineNumbers = append(lineNumbers, match.LineNumber)
			}
			query.Start = page.Next
		}
		require.Equal(t, []int{1, 102, 203}, lineNumbers)
		require.InDelta(t, 6, pageCount, 1)
	})
}

// slowContext simulates an expensive pattern: each check for cancellation takes delay.
type slowContext struct {
	context.Context //nolint:containedctx // It is a context itself.
	delay           time.Duration
}

func (c slowContext) Err() error {
	time.Sleep(c.delay)
	return c.Context.Err()
}

func TestSearchPageEndsInsideALineAfterItsTimeLimit(t *testing.T) {
	odbtest.RunWithFixture(t, func(t *testing.T, fixture *odbtest.Fixture) {
		filler := strings.Repeat("a", 1<<20)
		content := strings.Join([]string{"short", "<" + filler + filler + ">", ">" + filler + "<", "<>", filler + "<" + filler + ">"}, "\n")
		blob := fixture.AddObject(object.TypeBlob, "file", []byte(content))
		tip := fixture.AddCommit(map[string]object.ID{"first": blob, "second": blob})
		fixture.AddPack(fixture.ListReachable([]object.ID{tip}), nil)
		matcher, err := grep.Compile(`<.*>`, grep.Options{})
		require.NoError(t, err)

		for _, limit := range []int{1, 100} {
			query := browse.SearchQuery{Tree: fixture.GetTree(tip), Matcher: matcher, Limit: limit}
			var lineNumbers []int
			for pageCount := 0; pageCount == 0 || query.Start != (browse.SearchPosition{}); pageCount++ {
				reader, startedAt := browse.NewReader(nil, &repostate.State{}, fixture.OpenColdView()), time.Now()
				page, err := reader.SearchFiles(slowContext{t.Context(), 100 * time.Millisecond}, query)
				require.NoError(t, err)
				require.Less(t, time.Since(startedAt), 20*time.Second)
				require.Less(t, pageCount, 100)
				for _, match := range page.Matches {
					lineNumbers = append(lineNumbers, match.LineNumber)
				}
				query.Start = page.Next
			}
			require.Equal(t, []int{2, 4, 5, 2, 4, 5}, lineNumbers)
		}
	})
}
