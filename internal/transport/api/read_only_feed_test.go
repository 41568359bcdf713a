package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestReadOnlyInstanceServesTheFeedAtEachStepOfARename(t *testing.T) {
	for slotCount := 1; slotCount <= 4; slotCount++ {
		synctest.Test(t, func(t *testing.T) {
			store, remainingCount := objstore.NewMemory(), slotCount
			writer := maintenancetest.StartInstance(t, store)
			writer.Push(testRepository, "main", maintenancetest.Commit{}, maintenancetest.NewCommit("base"))
			pause := writer.PauseBefore(func(request objstore.Request) bool {
				if _, isSlot := keys.ParseSlotKey(request.Key); isSlot && request.Kind == objstore.KindCreate {
					remainingCount--
				}
				return remainingCount == 0
			})
			renamed := make(chan struct{})
			go func() {
				defer close(renamed)
				_, _ = writer.Node.Admin.Rename(t.Context(), "admin", testRepository, "acme/renamed")
			}()
			select {
			case <-pause.Reached:
			case <-renamed:
			}
			defer func() { <-renamed }()
			defer pause.Resume()

			reader, authenticator := maintenancetest.StartInstance(t, objstore.WithoutWrites(store)), auth.NewAuthenticator(nil, auth.ScopeRead)
			authenticator.SetReadOnly()
			request, response := httptest.NewRequest(http.MethodGet, BasePath+"/repositories/"+testRepository+"/events", nil), httptest.NewRecorder()
			NewHandler(Options{Authenticator: authenticator, Repositories: reader.Node.Repositories}).serveAndValidate(response, request)
			require.Equal(t, http.StatusOK, response.Code, "slot write %d: %s", slotCount, response.Body)
		})
	}
}
