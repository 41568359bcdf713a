package s3store

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/process/admission"
)

// A TLS record is delivered whole or not at all, and one Read returns at most one record.
func TestConditionalWriteIsOneTLSRecord(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS)
	require.NoError(t, err)
	defer listener.Close()
	store, err := newClient(t.Context(), getTestOptions("https://"+listener.Addr().String()))
	require.NoError(t, err)
	store.stallTimeout = time.Hour
	rootCertificates := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	store.transport.(priorityTransport)[admission.High].(*directTransport).tlsConfig.RootCAs = rootCertificates

	for _, bodySize := range []int{100, 1 << 10, 5 << 10, 15 << 10} {
		var sending sync.WaitGroup
		sending.Go(func() { _ = store.Create(t.Context(), "key", make([]byte, bodySize)) }) // It gets no response.
		connection, err := listener.Accept()
		require.NoError(t, err)
		record := make([]byte, 64<<10)
		recordSize, err := connection.Read(record)
		require.NoError(t, err)
		_, body, _ := bytes.Cut(record[:recordSize], []byte("\r\n\r\n"))
		assert.Zero(t, bodySize-len(body), "bytes of a body of %d that follow the record of the header", bodySize)
		_ = connection.Close()
		sending.Wait()
	}
}
