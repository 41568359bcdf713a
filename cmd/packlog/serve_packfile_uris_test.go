package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/node"
	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
)

func TestSignerFollowsTheStoreAfterExpiredToken(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Server", s3store.EmbeddedServerName)
		response.Header().Set("ETag", "tag")
		if !strings.Contains(request.Header.Get("Authorization"), "Credential="+filepath.Base(request.URL.Path)) {
			http.Error(response, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		}
	}))
	defer server.Close()
	configPath, outputPath := filepath.Join(t.TempDir(), "config"), filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(configPath, []byte("[default]\ncredential_process = cat "+outputPath), 0o600))
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "", "AWS_ACCESS_KEY": "", "AWS_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_CONFIG_FILE": configPath, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	command := &serveCommand{packfileURIFlags: packfileURIFlags{PackfileURIs: true}}
	command.Store, command.S3Endpoint = "s3://bucket", server.URL
	options, storeOptions := node.Options{}, s3store.Options{URL: command.Store, Endpoint: server.URL}
	require.NoError(t, command.addClonePackOptions(t.Context(), &options, &storeOptions))
	store, err := s3store.Open(t.Context(), storeOptions)
	require.NoError(t, err)

	for _, accessKey := range []string{"first", "second"} {
		require.NoError(t, os.WriteFile(outputPath, fmt.Appendf(nil, `{"Version": 1, "AccessKeyId": %q, "SecretAccessKey": "secret"}`, accessKey), 0o600))
		_, err = store.Get(t.Context(), accessKey, objstore.Range{}) // The server accepts only the access key that equals the object's key.
		require.NoError(t, err)
		url, err := options.ClonePacks.Signer.SignURL(t.Context(), "key", time.Minute)
		require.NoError(t, err)
		require.Contains(t, url, "Credential="+accessKey)
	}
}
