package httprelay

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

const bufferSize = 16 << 10

// duplexSocket is a *net.TCPConn, or a *tls.Conn over one.
type duplexSocket interface {
	net.Conn
	CloseWrite() error
}

// Connection is a buffered TCP or TLS connection. One goroutine may read it while
// another writes it.
type Connection struct {
	socket duplexSocket
	// output is socket, or the wrapper from WrapOutput.
	output io.Writer
	reader *bufio.Reader
	writer *bufio.Writer
}

func newConnection(socket net.Conn) *Connection {
	return &Connection{
		socket: socket.(duplexSocket),
		output: socket,
		reader: bufio.NewReaderSize(socket, bufferSize),
		writer: bufio.NewWriterSize(socket, bufferSize),
	}
}

// WrapOutput sends later messages through the writer that wrap returns for the socket. It replaces any earlier wrapper.
func (c *Connection) WrapOutput(wrap func(io.Writer) io.Writer) {
	c.output = wrap(c.socket)
	c.writer.Reset(c.output)
}

// ReadResponse reads the head of the next response to request.
func (c *Connection) ReadResponse(request *Head) (*Head, error) {
	return readResponseHead(c.reader, request.Method)
}

// ReadBody reads the body of a message that has a Content-Length.
func (c *Connection) ReadBody(head *Head) ([]byte, error) {
	body := make([]byte, head.ContentLength)
	_, err := io.ReadFull(c.reader, body)
	return body, err
}

// WriteMessage sends a head and the body that ReadBody returned for it.
func (c *Connection) WriteMessage(head *Head, body []byte) error {
	_, _ = c.writer.WriteString(head.raw) // Flush reports the errors of a bufio.Writer.
	_, _ = c.writer.Write(body)
	return c.writer.Flush()
}

// WriteResponse sends a response of the relay's own.
func (c *Connection) WriteResponse(status int, body string, keepAlive bool) error {
	raw := fmt.Sprintf("HTTP/1.1 %d %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n", status, http.StatusText(status), len(body))
	if !keepAlive {
		raw += "Connection: close\r\n"
	}
	return c.WriteMessage(&Head{raw: raw + "\r\n"}, []byte(body))
}

// ForwardMessage sends head and streams its body from source. It flushes
// before every wait for source, and returns the size of the body.
func (c *Connection) ForwardMessage(head *Head, source *Connection) (size int64, err error) {
	_, _ = c.writer.WriteString(head.raw)
	switch {
	case head.chunked:
		size, err = c.forwardChunks(source)
	case head.ContentLength >= 0:
		size, err = head.ContentLength, c.forwardBytes(source, head.ContentLength)
	default:
		size, err = source.reader.WriteTo(flushingWriter{c.writer})
	}
	if err != nil {
		return size, err
	}
	return size, c.writer.Flush()
}

func (c *Connection) forwardChunks(source *Connection) (totalSize int64, err error) {
	for {
		if err := c.waitForData(source); err != nil {
			return totalSize, err
		}
		line, err := source.reader.ReadString('\n')
		if err != nil {
			return totalSize, err
		}
		sizeText, _, _ := strings.Cut(strings.TrimSpace(line), ";")
		size, err := strconv.ParseUint(sizeText, 16, 62)
		if err != nil {
			return totalSize, fmt.Errorf("invalid chunk size %q", sizeText)
		}
		_, _ = c.writer.WriteString(line)
		if size == 0 {
			trailer, err := readUntilBlankLine(source.reader)
			_, _ = c.writer.WriteString(trailer)
			return totalSize, err
		}
		if err := c.forwardBytes(source, int64(size)+int64(len("\r\n"))); err != nil {
			return totalSize, err
		}
		totalSize += int64(size)
	}
}

// forwardBytes copies count bytes. A long run goes from socket to socket, which
// on Linux is a splice that does not enter user space.
func (c *Connection) forwardBytes(source *Connection, count int64) error {
	for count > 0 {
		if source.reader.Buffered() == 0 && count >= bufferSize {
			if err := c.writer.Flush(); err != nil {
				return err
			}
			_, err := io.CopyN(c.output, source.socket, count)
			return err
		}
		if err := c.waitForData(source); err != nil {
			return err
		}
		data, _ := source.reader.Peek(int(min(count, int64(source.reader.Buffered()))))
		if _, err := c.writer.Write(data); err != nil {
			return err
		}
		_, _ = source.reader.Discard(len(data))
		count -= int64(len(data))
	}
	return nil
}

// waitForData returns once source has a buffered byte.
func (c *Connection) waitForData(source *Connection) error {
	if source.reader.Buffered() > 0 {
		return nil
	}
	if err := c.writer.Flush(); err != nil {
		return err
	}
	_, err := source.reader.Peek(1)
	return err
}

// WaitForClose reports whether the peer closes the connection before it sends more, and before InterruptRead.
func (c *Connection) WaitForClose() bool {
	_, err := c.reader.Peek(1)
	return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
}

// ResumeRead ends the effect of InterruptRead.
func (c *Connection) ResumeRead() { _ = c.socket.SetReadDeadline(time.Time{}) }

// DiscardUntilClosed reads and drops all that the peer sends.
func (c *Connection) DiscardUntilClosed() { _, _ = io.Copy(io.Discard, c.socket) }

// CloseWrite tells the peer that nothing more will be sent.
func (c *Connection) CloseWrite() { _ = c.socket.CloseWrite() }

// Close closes the connection.
func (c *Connection) Close() { _ = c.socket.Close() }

// Reset closes the connection with a TCP reset.
func (c *Connection) Reset() {
	var socket net.Conn = c.socket
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		socket = encrypted.NetConn()
	}
	_ = socket.(*net.TCPConn).SetLinger(0)
	_ = socket.Close()
}

type flushingWriter struct{ writer *bufio.Writer }

func (w flushingWriter) Write(data []byte) (int, error) {
	count, _ := w.writer.Write(data)
	return count, w.writer.Flush()
}
