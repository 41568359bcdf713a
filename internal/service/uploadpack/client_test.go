package uploadpack_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pack"
	"github.com/veltrane/packlog/internal/git/pktline"
	"github.com/veltrane/packlog/internal/git/protocol"
	"github.com/veltrane/packlog/internal/repository"
	"github.com/veltrane/packlog/internal/service/advertise"
	"github.com/veltrane/packlog/internal/service/uploadpack"
)

var requestV2 = uploadpack.Request{Version: protocol.Version2}

func newService(options uploadpack.Options) *uploadpack.Service {
	options.Refs = advertise.NewCache(1 << 20)
	return uploadpack.NewService(options)
}

// encodePackets encodes one packet per line of text. "0000" and "0001" are control packets.
func encodePackets(text string) string {
	var packets []byte
	for line := range strings.Lines(text) {
		if line = strings.TrimSuffix(line, "\n"); line == pktline.FlushPacket || line == pktline.DelimiterPacket {
			packets = append(packets, line...)
		} else {
			packets = pktline.AppendLine(packets, line)
		}
	}
	return string(packets)
}

// encodeFetch encodes a v2 fetch command with one argument per line.
func encodeFetch(format object.Format, arguments string) string {
	return encodePackets("command=fetch\nobject-format=" + format.String() + "\n0001\n" + arguments + "0000\n")
}

// response is a decoded response of any protocol version.
type response struct {
	// lines holds the text and control packets before the pack.
	lines          []string
	pack           []byte
	keepaliveCount int
	errorMessage   string
}

func decodeResponse(t testing.TB, data []byte) response {
	t.Helper()
	var result response
	source := bytes.NewReader(data)
	for packets := pktline.NewReader(source); ; {
		if rest := data[len(data)-source.Len():]; bytes.HasPrefix(rest, []byte("PACK")) {
			result.pack = rest
			return result
		}
		kind, payload, err := packets.ReadPacket()
		if errors.Is(err, io.EOF) {
			return result
		}
		require.NoError(t, err)
		result.addPacket(kind, payload)
	}
}

func (r *response) addPacket(kind pktline.Kind, payload []byte) {
	switch {
	case kind == pktline.Delimiter:
		r.lines = append(r.lines, pktline.DelimiterPacket)
	case kind == pktline.Flush:
		if r.pack == nil {
			r.lines = append(r.lines, pktline.FlushPacket)
		}
	case string(payload) == "\x01":
		r.keepaliveCount++
	case payload[0] == 1:
		r.pack = append(r.pack, payload[1:]...)
	case payload[0] == 2:
	case payload[0] == 3 || bytes.HasPrefix(payload, []byte("ERR ")):
		r.errorMessage = string(payload)
	default:
		r.lines = append(r.lines, strings.TrimSuffix(string(payload), "\n"))
	}
}

func (r *response) countObjects(t testing.TB) int {
	t.Helper()
	count, err := pack.ParseHeader(r.pack)
	require.NoError(t, err, r.errorMessage)
	return int(count)
}

// sendRequest returns the response to one stateless request, and the server's error.
func sendRequest(t testing.TB, service *uploadpack.Service, repo *repository.Repository, request uploadpack.Request, body string) (response, error) {
	t.Helper()
	var output bytes.Buffer
	err := service.ServeStateless(t.Context(), repo, request, strings.NewReader(body), &output)
	return decodeResponse(t, output.Bytes()), err
}
