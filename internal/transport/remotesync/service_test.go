package remotesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/httpclient"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/repository/keys"
	"github.com/veltrane/packlog/internal/transport/auth"
	"github.com/veltrane/packlog/internal/transport/gitremote"
)

func TestRecordKeyIsCollectedAndIndependentOfTheCredential(t *testing.T) {
	allowed := make(httpclient.AllowedHosts, 1)
	require.NoError(t, allowed[0].UnmarshalText([]byte("127.0.0.1")))
	getKey := func(url, authorization string) string {
		remote, err := gitremote.NewClient(allowed).NewRemote(url, authorization) // It sends no request.
		require.NoError(t, err)
		request := Request{Repository: &repository.Repository{Name: "acme/app"}, Grant: new(auth.Grant), URL: url, Authorization: authorization}
		return (&transfer{Request: request, remote: remote}).getRecordKey(gitremote.UploadPack)
	}
	key := getKey("http://127.0.0.1/app.git", "")
	kind, _, isDerived := keys.ParseDerivedKey(key)
	require.True(t, isDerived, key)
	require.Equal(t, keys.RemoteTransfer, kind)
	require.Equal(t, key, getKey("http://127.0.0.1/app.git", "Bearer secret"))
	require.Equal(t, key, getKey("http://user:secret@127.0.0.1/app.git", ""))
	require.NotEqual(t, key, getKey("http://127.0.0.1/other.git", ""))
}
