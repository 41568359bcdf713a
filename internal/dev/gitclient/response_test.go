package gitclient_test

import (
	"crypto/sha1" //nolint:gosec // The pack format specifies SHA-1.
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/dev/gitclient"
	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
)

func startServer(t *testing.T, handler http.HandlerFunc) *gitclient.Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return gitclient.New(gitclient.Options{URLs: []string{server.URL}, Token: "secret"})
}

func respondWith(body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }
}

func encodePacket(payload string) string { return string(pktline.AppendPacket(nil, payload)) }

func TestIncompleteReportIsUnknown(t *testing.T) {
	request := gitclient.PushRequest{Updates: []gitclient.RefUpdate{{Name: "refs/heads/a"}}}
	for name, handler := range map[string]http.HandlerFunc{
		"empty response":  respondWith(""),
		"only keepalives": respondWith(encodePacket("\x01") + "0000"),
		"error band":      respondWith(encodePacket("\x03outcome unknown")),
		"truncated":       respondWith(encodePacket("\x01" + encodePacket("unpack ok") + "0014ok refs/he")),
		"other ref":       respondWith(encodePacket("\x01" + encodePacket("unpack ok") + encodePacket("ok refs/heads/b") + "0000")),
		"HTTP 503":        func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) },
		"lost connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			result := startServer(t, handler).SendPush(t.Context(), repositoryName, request)
			assert.Equal(t, gitclient.OutcomeUnknown, result.Outcome)
			assert.Error(t, result.Err)
		})
	}
}

func TestFetchVerifiesTheChecksum(t *testing.T) {
	content := "PACK\x00\x00\x00\x02\x00\x00\x00\x07" + strings.Repeat("entry", 20)
	checksum := sha1.Sum([]byte(content)) //nolint:gosec // The pack format specifies SHA-1.
	fetch := func(pack, end string) (gitclient.FetchResult, error) {
		var body strings.Builder
		for i := range len(pack) {
			body.WriteString(encodePacket("\x01" + pack[i:i+1]))
		}
		client := startServer(t, respondWith(encodePacket("packfile\n")+body.String()+end))
		return client.Fetch(t.Context(), repositoryName, gitclient.FetchRequest{})
	}
	valid := content + string(checksum[:])
	result, err := fetch(valid, "0000")
	require.NoError(t, err)
	assert.Equal(t, gitclient.FetchResult{ObjectCount: 7, PackSize: int64(len(valid))}, result)

	_, err = fetch(strings.Replace(valid, "entry", "Entry", 1), "0000")
	require.ErrorIs(t, err, gitclient.ErrCorruptPack)
	_, err = fetch(valid[:len(valid)-1], "0000")
	require.ErrorIs(t, err, gitclient.ErrCorruptPack)
	_, err = fetch(valid, "")
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestFetchDetectsDamageInARepeatedPack(t *testing.T) {
	content := "PACK\x00\x00\x00\x02\x00\x00\x00\x07" + strings.Repeat("entry", 80_000)
	checksum := sha1.Sum([]byte(content)) //nolint:gosec // The pack format specifies SHA-1.
	valid := content + string(checksum[:])
	packs := make(chan []byte, 1)
	client := startServer(t, func(response http.ResponseWriter, _ *http.Request) {
		body := encodePacket("packfile\n")
		for part := range slices.Chunk(<-packs, 50_000) {
			body += encodePacket("\x01" + string(part))
		}
		_, _ = io.WriteString(response, body+"0000")
	})
	fetch := func(pack []byte) error {
		packs <- pack
		_, err := client.Fetch(t.Context(), repositoryName, gitclient.FetchRequest{})
		return err
	}

	for _, offset := range []int{12, 128<<10 - 1, 128 << 10, len(content) - 1, len(valid) - 1} {
		require.NoError(t, fetch([]byte(valid)))
		damaged := []byte(valid)
		damaged[offset] ^= 1
		require.ErrorIs(t, fetch(damaged), gitclient.ErrCorruptPack, "offset %d", offset)
	}
}

func TestTokenFollowsTheChallenge(t *testing.T) {
	id := object.SHA1.HashObject(object.TypeBlob, nil)
	passwords := make(chan string, 2)
	client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, password, _ := request.BasicAuth()
		if passwords <- password; password == "" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		writer.Header().Set("Content-Encoding", "gzip")
		compressed := gzip.NewWriter(writer)
		_, _ = io.WriteString(compressed, encodePacket("# service=git-receive-pack\n")+"0000"+
			encodePacket(id.String()+" refs/heads/a\x00atomic\n")+"0000")
		_ = compressed.Close()
	})
	values, err := client.GetAdvertisedRefs(t.Context(), repositoryName, "refs/heads/a", "refs/heads/b")
	require.NoError(t, err)
	assert.Equal(t, map[string]object.ID{"refs/heads/a": id}, values)
	assert.Equal(t, []string{"", "secret"}, []string{<-passwords, <-passwords})
}

func TestListingIsReusedOnlyForIdenticalBytes(t *testing.T) {
	names := make(chan string, 1)
	client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		line := "version 2\n"
		if request.Method == http.MethodPost {
			line = strings.Repeat("1", 40) + " " + <-names + "\n"
		}
		respondWith(encodePacket(line)+"0000")(writer, request)
	})
	for _, name := range []string{"refs/heads/a", "refs/heads/a", "refs/heads/b"} {
		names <- name
		refs, err := client.ListRefs(t.Context(), repositoryName)
		require.NoError(t, err)
		require.Len(t, refs, 1)
		assert.Equal(t, name, refs[0].Name)
		clear(refs)
	}
}
