package repoadmin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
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
