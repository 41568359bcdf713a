package api

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/maintenance/maintenancetest"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/service/writelimit"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func TestCommitDoesNotBuildOnADeniedChangeThatIsRolledBackDuringItsUpload(t *testing.T) {
	base := maintenancetest.NewCommit("1")
	changed := maintenancetest.NewCommit("2", base)
	for expectedStatus, concurrentTip := range map[int]maintenancetest.Commit{http.StatusForbidden: base, http.StatusCreated: maintenancetest.NewCommit("3", changed)} {
		synctest.Test(t, func(t *testing.T) {
			store := objstore.NewMemory()
			administrator := maintenancetest.StartInstance(t, store)
			administrator.Push(testRepository, "main", maintenancetest.Commit{}, base)
			administrator.Push(testRepository, "main", base, changed)
			moveMain := sync.OnceFunc(func() { administrator.Push(testRepository, "main", changed, concurrentTip) })
			node := maintenancetest.StartInstance(t, objstore.Intercept(store, func(ctx context.Context, request objstore.Request, send objstore.Sender) (objstore.Response, error) {
				if request.Kind == objstore.KindPut && strings.HasPrefix(request.Key, keys.UploadsRoot) {
					moveMain()
				}
				return send(ctx)
			})).Node
			publicKey, key, err := ed25519.GenerateKey(nil)
			require.NoError(t, err)
			token, err := auth.SignToken(key, &auth.Grant{
				Subject: "agent", Scope: auth.ScopeWrite, Repositories: []string{"*"}, Limits: writelimit.Limits{DeniedPaths: []string{"/file"}},
				IssuedAt: time.Now(), ExpiresAt: time.Now().Add(time.Hour),
			})
			require.NoError(t, err)
			body := fmt.Sprintf(`{"ref": "task", "old": "", "parents": [%q], "message": "m"}`, changed.ID)
			request, response := httptest.NewRequest(http.MethodPost, BasePath+"/repositories/"+testRepository+"/commits", strings.NewReader(body)), httptest.NewRecorder()
			request.SetBasicAuth("user", token)

			NewHandler(Options{
				Authenticator: auth.NewAuthenticator([]ed25519.PublicKey{publicKey}, auth.ScopeNone), Repositories: node.Repositories,
				Admin: node.Admin, Ingester: node.Ingester, MaxRequestSize: 1 << 20,
			}).ServeHTTP(response, request)

			assert.Equal(t, expectedStatus, response.Code, response.Body.String())
			assert.Equal(t, concurrentTip.ID, administrator.Sync(testRepository).GetHeadID())
		})
	}
}
