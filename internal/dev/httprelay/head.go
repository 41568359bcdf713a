// Package httprelay forwards HTTP/1.1 messages between TCP connections byte for
// byte, for the development cluster's fault proxy and balancer. Both share a
// machine with the servers that a benchmark measures, so they must be cheap:
// see journal/development-cluster.md. It is not hardened for untrusted peers.
package httprelay

import (
	"bufio"
	"fmt"
	"iter"
	"net/http"
	"strconv"
	"strings"
)

const maxHeadSize = 64 << 10

// Head is the start line and header of a message.
type Head struct {
	// Method and Target are set in a request, Status in a response.
	Method, Target string
	Status         int
	// ContentLength is -1 if the body is chunked or ends with the connection.
	ContentLength int64
	// KeepAlive reports whether another message may follow on the connection.
	KeepAlive bool

	raw     string
	chunked bool
}

// GetHeader returns the first value of the header field called name.
func (h *Head) GetHeader(name string) string {
	for fieldName, value := range h.iterateFields() {
		if strings.EqualFold(fieldName, name) {
			return value
		}
	}
	return ""
}

// HasBody reports whether any bytes follow the head.
func (h *Head) HasBody() bool { return h.ContentLength != 0 }

func (h *Head) iterateFields() iter.Seq2[string, string] {
	return func(yield func(name, value string) bool) {
		_, fields, _ := strings.Cut(h.raw, "\n")
		for line := range strings.Lines(fields) {
			if name, value, found := strings.Cut(line, ":"); found && !yield(name, strings.TrimSpace(value)) {
				return
			}
		}
	}
}

func readRequestHead(reader *bufio.Reader) (*Head, error) {
	head, startLine, err := readHead(reader)
	if err != nil {
		return nil, err
	}
	head.Method, head.Target = startLine[0], startLine[1]
	if head.ContentLength < 0 && !head.chunked {
		head.ContentLength = 0
	}
	return head, nil
}

func readResponseHead(reader *bufio.Reader, requestMethod string) (*Head, error) {
	head, startLine, err := readHead(reader)
	if err != nil {
		return nil, err
	}
	if head.Status, err = strconv.Atoi(startLine[1]); err != nil {
		return nil, fmt.Errorf("invalid HTTP status %q", startLine[1])
	}
	switch {
	case requestMethod == http.MethodHead, head.Status < http.StatusOK,
		head.Status == http.StatusNoContent, head.Status == http.StatusNotModified:
		head.ContentLength, head.chunked = 0, false
	case head.ContentLength < 0 && !head.chunked:
		head.KeepAlive = false
	}
	return head, nil
}

// readHead returns a head and the fields of its start line, at least two.
func readHead(reader *bufio.Reader) (*Head, []string, error) {
	raw, err := readUntilBlankLine(reader)
	if err != nil {
		return nil, nil, err
	}
	firstLine, _, _ := strings.Cut(raw, "\n")
	startLine := strings.Fields(firstLine)
	if len(startLine) < 2 {
		return nil, nil, fmt.Errorf("invalid HTTP start line %q", firstLine)
	}
	head := &Head{raw: raw, ContentLength: -1, KeepAlive: strings.Contains(firstLine, "HTTP/1.1")}
	for name, value := range head.iterateFields() {
		switch {
		case strings.EqualFold(name, "Content-Length"):
			if head.ContentLength, err = strconv.ParseInt(value, 10, 64); err != nil || head.ContentLength < 0 {
				return nil, nil, fmt.Errorf("invalid Content-Length %q", value)
			}
		case strings.EqualFold(name, "Transfer-Encoding"):
			head.chunked = true
		case strings.EqualFold(name, "Connection") && strings.EqualFold(value, "close"):
			head.KeepAlive = false
		}
	}
	if head.chunked {
		head.ContentLength = -1
	}
	return head, startLine, nil
}

// readUntilBlankLine reads a head or a trailer, including its blank line.
func readUntilBlankLine(reader *bufio.Reader) (string, error) {
	for text := make([]byte, 0, 1024); len(text) < maxHeadSize; {
		line, err := reader.ReadSlice('\n')
		if err != nil {
			return "", err
		}
		if text = append(text, line...); len(line) <= len("\r\n") {
			return string(text), nil
		}
	}
	return "", fmt.Errorf("the HTTP header exceeds %d bytes", maxHeadSize)
}
