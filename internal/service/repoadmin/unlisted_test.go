package repoadmin_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/repoadmin"
)

func TestNameIsRefusedOnlyIfTheStoreDoesNotListIt(t *testing.T) {
	for _, send := range []request{newCreateRequest("team/.sgwtmp"), addKey(newRenameRequest(sourceName, "team/.sgwtmp"))} {
		runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
			versitygw := objstore.Intercept(store, func(ctx context.Context, _ objstore.Request, send objstore.Sender) (objstore.Response, error) {
				response, err := send(ctx)
				response.Page.Objects = slices.DeleteFunc(response.Page.Objects, func(info objstore.ObjectInfo) bool { return strings.Contains(info.Key, "/.sgwtmp/") })
				return response, err
			})
			require.ErrorContains(t, send(t.Context(), startInstance(t, versitygw)), `the object store reserves the name ".sgwtmp"`)
			sendRequests(t, other, send)
		})
	}
}

// emptyFirstListing answers the first listing of prefix as MinIO does at its limit of open files.
func emptyFirstListing(store objstore.Store, prefix string) objstore.Store {
	var wasListed atomic.Bool
	store = objstore.WithProfile(store, objstore.PatchedMinIOProfile)
	return objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
		if request.Kind == objstore.KindList && request.Key == prefix && !wasListed.Swap(true) {
			return objstore.Response{}, nil
		}
		return send(ctx)
	})
}

func TestListAndPurgeDoNotTrustOneEmptyListing(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, other instance) {
		page, err := startInstance(t, emptyFirstListing(store, keys.LogRoot)).Node.Admin.List(t.Context(), repoadmin.ListQuery{Prefixes: []string{""}, Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Repositories, 1)

		other.RequireCollect(sourceName, purgePolicy)
		sendRequests(t, other, newDeleteRequest(sourceName))
		startInstance(t, emptyFirstListing(store, keys.GetPrefix(keys.PacksRoot, sourceName))).RequireCollect(sourceName, purgePolicy)
		require.Empty(t, maintenancetest.ListKeys(t, store, keys.PacksRoot))
	})
}

func TestNameIsNotRefusedForAnEmptyPage(t *testing.T) {
	runWithSource(t, func(t *testing.T, store objstore.Store, _ instance) {
		sendRequests(t, startInstance(t, emptyPageStore{store}), newCreateRequest("team/.sgwtmp"))
	})
}
