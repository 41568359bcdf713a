package lfs

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/repostate"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestUploadDuringAFirstImportNeedsCreationAndIsServed(t *testing.T) {
	const name, content = "acme/app", "model"
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		instance := maintenancetest.StartInstance(t, store)
		instance.Submit(name, repostate.Operation{Push: &repostate.Push{Options: []string{repostate.ImportOption}}})
		sendRequest := func(method string, limits writelimit.Limits) (string, error) {
			response := httptest.NewRecorder()
			err := NewHandler(Options{Store: store, MaxObjectSize: 100}).Serve(response, Request{
				Request: httptest.NewRequest(method, "/", strings.NewReader(content)), Repository: instance.Open(name),
				Grant:    &auth.Grant{Scope: auth.ScopeWrite, Repositories: []string{"*"}, Limits: limits},
				Endpoint: objectsPath + fmt.Sprintf("%x", sha256.Sum256([]byte(content))),
			})
			return response.Body.String(), err
		}

		_, err := sendRequest(http.MethodPut, writelimit.Limits{DeniesCreation: true})
		require.ErrorIs(t, err, writelimit.ErrExceeded)
		_, err = sendRequest(http.MethodGet, writelimit.Limits{})
		require.ErrorIs(t, err, repository.ErrNotFound)
		_, err = sendRequest(http.MethodPut, writelimit.Limits{})
		require.NoError(t, err)
		downloaded, err := sendRequest(http.MethodGet, writelimit.Limits{})
		require.NoError(t, err)
		assert.Equal(t, content, downloaded)
		assert.True(t, instance.Sync(name).IsImporting)
	})
}
