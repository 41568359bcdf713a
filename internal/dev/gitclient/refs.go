package gitclient

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/git/pktline"
)

// maxUncompressedCommandSize is the size above which stock git compresses a fetch request.
const maxUncompressedCommandSize = 1024

// Ref is one line of an ls-refs response.
type Ref struct {
	Name string
	// ID is zero for an unborn HEAD.
	ID object.ID
}

// ListRefs makes the requests of git ls-remote in protocol v2. It returns the
// refs that start with one of prefixes, or all refs if there is none.
func (c *Client) ListRefs(ctx context.Context, repository string, prefixes ...string) ([]Ref, error) {
	if err := c.requestAdvertisement(ctx, repository, uploadPackService, checkCapabilities); err != nil {
		return nil, err
	}
	arguments := []string{"peel", "symrefs", "unborn"}
	for _, prefix := range prefixes {
		arguments = append(arguments, "ref-prefix "+prefix)
	}
	var refs []Ref
	err := c.sendCommand(ctx, repository, "ls-refs", arguments, func(packets *pktline.Reader) error {
		_, err := readSection(packets, func(line []byte) error {
			ref, err := parseRef(string(line))
			if len(refs) == cap(refs) {
				refs = slices.Grow(refs, 3*len(refs)) // append would copy a long listing five times.
			}
			refs = append(refs, ref)
			return err
		})
		return err
	})
	return refs, err
}

func checkCapabilities(packets *pktline.Reader) error {
	isVersion2 := false
	err := readAdvertisement(packets, func(line []byte) error {
		isVersion2 = isVersion2 || string(line) == "version 2"
		return nil
	})
	if err == nil && !isVersion2 {
		return errors.New("server does not advertise protocol version 2")
	}
	return err
}

func parseRef(line string) (Ref, error) {
	value, rest, _ := strings.Cut(line, " ")
	name, _, _ := strings.Cut(rest, " ")
	if value == "unborn" {
		return Ref{Name: name}, nil
	}
	id, err := object.SHA1.ParseID(value)
	return Ref{Name: name, ID: id}, err
}

// sendCommand sends one protocol v2 command.
func (c *Client) sendCommand(
	ctx context.Context, repository, command string, arguments []string, parse func(*pktline.Reader) error,
) error {
	request := encodeCommand(repository, command, arguments)
	request.parse = parse
	return c.sendRequest(ctx, request)
}

func encodeCommand(repository, command string, arguments []string) exchange {
	body := pktline.AppendLine(nil, "command=", command)
	body = pktline.AppendPacket(body, agentCapability)
	body = pktline.AppendPacket(body, "object-format=sha1")
	body = append(body, pktline.DelimiterPacket...)
	for _, argument := range arguments {
		body = pktline.AppendLine(body, argument)
	}
	body = append(body, pktline.FlushPacket...)
	compressed := len(body) > maxUncompressedCommandSize
	if compressed {
		body = compressBody(body)
	}
	return exchange{repository: repository, service: uploadPackService, body: [][]byte{body}, compressed: compressed}
}

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
	return writer
}}

func compressBody(body []byte) []byte {
	var compressed bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&compressed)
	// Writes to a bytes.Buffer do not fail.
	_, _ = writer.Write(body)
	_ = writer.Close()
	return compressed.Bytes()
}
