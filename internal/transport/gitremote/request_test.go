package gitremote

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/httpclient"
)

func newTestRemote(t *testing.T, address string, transport http.RoundTripper) *Remote {
	allowed := make(httpclient.AllowedHosts, 1)
	require.NoError(t, allowed[0].UnmarshalText([]byte("127.0.0.1")))
	client := NewClient(allowed)
	client.http.Transport = transport
	remote, err := client.NewRemote(address, "Bearer secret")
	require.NoError(t, err)
	return remote
}

func TestAuthorizationIsSentOnlyToTheSchemeHostAndPortOfTheRemote(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.ProtoMajor == 2 && request.Header.Get("Authorization") == "Bearer secret" {
			response.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
			_, _ = io.WriteString(response, validAdvertisement)
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	remote := newTestRemote(t, server.URL+"/app.git", server.Client().Transport)
	_, err := remote.ReadAdvertisement(t.Context(), UploadPack, isTag)
	require.NoError(t, err)

	for _, target := range []*url.URL{
		{Scheme: "http", Host: remote.baseURL.Host}, {Scheme: "https", Host: "127.0.0.1"}, {Scheme: "https", Host: "localhost:" + remote.baseURL.Port()},
	} {
		require.Empty(t, remote.buildHeader(&request{target: remote.baseURL}, target).Get("Authorization"), target)
	}
}

// slowTransport sends one byte of its response after each of the delays, without a network.
type slowTransport []time.Duration

func (delays slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, writer := io.Pipe()
	go func() {
		for _, delay := range delays {
			select {
			case <-time.After(delay):
				_, _ = writer.Write([]byte{0})
			case <-request.Context().Done():
				_ = writer.CloseWithError(context.Cause(request.Context()))
				return
			}
		}
		_ = writer.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: body, Request: request}, nil
}

func TestOnlyAStalledTransferTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shortDelay = idleTimeout - time.Second
		remote := newTestRemote(t, "http://127.0.0.1/app.git", slowTransport{shortDelay, shortDelay, shortDelay, 2 * idleTimeout})
		body, err := remote.sendRequest(t.Context(), request{method: http.MethodGet, target: remote.baseURL})
		require.NoError(t, err)
		defer body.Close()
		received, err := io.ReadAll(body)
		require.Len(t, received, 3)
		require.ErrorContains(t, err, errIdleTimeout.Error())
	})
}
