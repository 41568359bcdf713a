package repoadmin_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/knownbug"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestListNamesDamagedRepositoriesAndDescribesTheOthers(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
		for _, key := range []string{keys.GetSlotKey("team/corrupt", 1), keys.GetSlotKey("team/gap", 2)} {
			require.NoError(t, store.Create(t.Context(), key, []byte("not a record")))
		}
		page, err := startInstance(t, store).admin.List(t.Context(), repoadmin.ListQuery{Prefixes: []string{""}, Limit: 10})
		require.NoError(t, err)
		var entries []string
		for _, description := range page.Repositories {
			entries = append(entries, string(description.Name)+" "+description.Status)
		}
		require.Equal(t, []string{"team/corrupt unreadable", "team/gap unreadable", "team/source active"}, entries)
	})
}

// countNameListings returns the listings of keyPrefix for one page, in a bucket with excludedCount names that the query excludes.
func countNameListings(t *testing.T, prefix, keyPrefix, nameFormat string, excludedCount int) (listingCount int) {
	runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
		for index := range excludedCount {
			require.NoError(t, store.Create(t.Context(), keys.GetSlotKey(reponame.Name(fmt.Sprintf(nameFormat, index)), 1), nil))
		}
		server := startInstance(t, store)
		page, err := server.admin.List(t.Context(), repoadmin.ListQuery{
			Prefixes: []string{prefix}, Limit: 10, Includes: func(name reponame.Name) bool { return name == sourceName },
		})
		require.NoError(t, err)
		require.Len(t, page.Repositories, 1)
		require.Empty(t, page.Next)
		for _, request := range server.Recorder.GetStats().Requests {
			if request.Kind == objstore.KindList && request.Key == keys.LogRoot+keyPrefix {
				listingCount++
			}
		}
	})
	return listingCount
}

func TestListSkipsExcludedNamesInFullListings(t *testing.T) {
	require.Equal(t, 2, countNameListings(t, "team/", "team/", "team/task-%d", 900))
	require.Equal(t, 2, countNameListings(t, "", "", "task-%d/app", 900))
}

func TestListBoundsTheExcludedNamesOfAPage(t *testing.T) {
	var violation error
	if small, large := countNameListings(t, "team/", "team/", "team/task-%d", 2000), countNameListings(t, "team/", "team/", "team/task-%d", 6000); large > small {
		violation = fmt.Errorf("the listings of one page grew from %d to %d", small, large)
	}
	knownbug.ExpectFailure(t, violation, "the listings of one page grew")
}

func TestListPagesThroughExactNamesAndPrefixes(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		for name := range strings.FieldsSeq("a/app a/app-1 a/app-2 a/app2 a-b/app b/x b/y") {
			sendRequests(t, other, newCreateRequest(reponame.Name(name)))
		}
		for _, limit := range []int{1, 2, 100} {
			server, listedNames := startInstance(t, store), []reponame.Name{}
			for query := (repoadmin.ListQuery{Prefixes: strings.Fields("b/x/ b/ a/app/ a/app/ a/app-2/ a/absent/ a/../ a-b/app/"), Limit: limit}); ; {
				page, err := server.admin.List(t.Context(), query)
				require.NoError(t, err)
				for _, description := range page.Repositories {
					listedNames = append(listedNames, description.Name)
				}
				if query.After = page.Next; page.Next == "" {
					break
				}
			}
			require.Equal(t, []reponame.Name{"a-b/app", "a/app-2", "a/app", "b/x", "b/y"}, listedNames)
		}
	})
}
