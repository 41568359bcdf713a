package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/repository/reponame"
	"github.com/veltrane/packlog/internal/transport/auth"
)

func sendTransferRequest(t *testing.T, method, url, body string, header http.Header) (status int) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// Earlier builds put these values in their batch responses, and refuse a transfer credential in that header.
func TestLFSTransferIgnoresTheFormerCredentialHeader(t *testing.T) {
	t.Parallel()
	cluster := GetSharedCluster(t)
	url := fmt.Sprintf("%s/%s.git/info/lfs/objects/%x", cluster.URL, NewRepositoryName(), sha256.Sum256([]byte("content")))
	for _, value := range []string{"omitted", "Bearer " + cluster.Token} {
		header := http.Header{"Authorization": {"Bearer " + cluster.Token}, "Packlog-Authorization": {value}}
		assert.Equal(t, http.StatusOK, sendTransferRequest(t, http.MethodPut, url, "content", header))
	}
}

func TestLFSVerificationFollowsARenameWithATokenForBothNames(t *testing.T) {
	t.Parallel()
	cluster, name, newName := GetSharedCluster(t), NewRepositoryName(), NewRepositoryName()
	oid, objectsURL := fmt.Sprintf("%x", sha256.Sum256([]byte("content"))), cluster.URL+"/"+name+".git/info/lfs/objects/"
	require.Equal(t, http.StatusOK, sendTransferRequest(t, http.MethodPut, objectsURL+oid, "content", http.Header{"Authorization": {"Bearer " + cluster.Token}}))
	cluster.NewWorkspace(t).RunPacklog("repo", "rename", name, newName)
	key, err := auth.LoadSigningKey(cluster.Env["PACKLOG_SIGNING_KEY"])
	require.NoError(t, err)
	for expected, names := range map[int][]string{http.StatusOK: {name, newName}, http.StatusForbidden: {name}} {
		expiresAt := time.Now().Add(time.Hour)
		token, err := auth.SignToken(key, &auth.Grant{Subject: "agent", Scope: auth.ScopeWrite, Repositories: names, ExpiresAt: expiresAt})
		require.NoError(t, err)
		tokenHeader := http.Header{"Authorization": {"Bearer " + token}}
		transfer := auth.Transfer{Scope: auth.ScopeWrite, Repository: reponame.Name(name), OID: oid, ExpiresAt: expiresAt}
		credential, err := auth.SignTransfer(&http.Request{Header: tokenHeader}, transfer)
		require.NoError(t, err)
		for _, header := range []http.Header{tokenHeader, {auth.LFSTransferHeader: {credential}}} {
			assert.Equal(t, expected, sendTransferRequest(t, http.MethodPost, objectsURL+"verify", `{"size":7,"oid":"`+oid+`"}`, header))
		}
	}
}
