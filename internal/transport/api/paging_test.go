package api

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestLaterPageUsesFreshState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		writer, reader := maintenancetest.StartInstance(t, store), maintenancetest.StartInstance(t, store)
		publicKey, key, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		signToken := func() string {
			grant := &auth.Grant{Subject: "reader", Scope: auth.ScopeRead, Repositories: []string{"*"}, IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour)}
			token, err := auth.SignToken(key, grant)
			require.NoError(t, err)
			return token
		}
		handler := NewHandler(Options{Authenticator: auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), Repositories: reader.Node.Repositories})
		requirePage := func(token string, from, to object.ID, expectedStatus int) {
			t.Helper()
			link, response, startedAt := cursor{From: from.String(), To: to.String()}.toLink(), httptest.NewRecorder(), time.Now()
			request := httptest.NewRequest(http.MethodGet, BasePath+"/repositories/acme/app/changes?cursor="+link.NextCursor, nil)
			request.SetBasicAuth("user", token)
			handler.serveAndValidate(response, request)
			require.Equal(t, expectedStatus, response.Code, response.Body)
			require.Positive(t, time.Since(startedAt))
		}
		oldToken, first := signToken(), maintenancetest.NewCommit("first")
		second := maintenancetest.NewCommit("second", first)
		third := maintenancetest.NewCommit("third", second)
		time.Sleep(10 * time.Minute)
		writer.Push("acme/app", "main", maintenancetest.Commit{}, first)
		requirePage(oldToken, first.ID, first.ID, http.StatusOK)
		requirePage(oldToken, first.ID, first.ID, http.StatusOK)

		writer.Push("acme/app", "main", first, second)
		requirePage(oldToken, first.ID, second.ID, http.StatusOK)
		writer.Push("acme/app", "main", second, third)
		requirePage(oldToken, third.ID, first.ID, http.StatusOK)

		_, err = writer.Node.Admin.Delete(t.Context(), "admin", "acme/app")
		require.NoError(t, err)
		requirePage(oldToken, first.ID, first.ID, http.StatusNotFound)
		requirePage(signToken(), first.ID, first.ID, http.StatusNotFound)
	})
}

func TestCommitBodyIsValidForAnyBytes(t *testing.T) {
	id := object.SHA1.HashObject(object.TypeBlob, nil)
	body := newCommitBody(&browse.Commit{ID: id, Commit: object.Commit{
		Tree: id, Parents: []object.ID{id, id}, Message: []byte("\"{[\\\n\x00\xff é ["),
		Author: []byte(`"A" <a\> 60 -0130`), Committer: []byte("C <c> 999999999999999 +0100"),
	}})
	require.True(t, utf8.Valid(body))
	require.JSONEq(t, fmt.Sprintf(`{"id": "%[1]s", "tree": "%[1]s", "parents": ["%[1]s", "%[1]s"], "message": "\"{[\\\n\u0000\ufffd é [",
		"author": {"name": "\"A\"", "email": "a\\", "time": "1969-12-31T22:31:00-01:30"},
		"committer": {"name": "C", "email": "c", "time": "9999-12-30T23:59:59Z"}}`, id), string(body))
}
