package uploadpack

import (
	"bufio"
	"errors"
	"io"

	"github.com/veltrane/packlog/internal/git/pktline"
)

// lineReader reads a client's text packets and enforces the negotiation limit.
type lineReader struct {
	source             *bufio.Reader
	packets            *pktline.Reader
	byteCount, maxSize int64
}

func newLineReader(input io.Reader, maxSize int64) *lineReader {
	source := bufio.NewReader(input)
	return &lineReader{source: source, packets: pktline.NewReader(source), maxSize: maxSize}
}

// isAtEnd waits for the next byte and reports whether the input ended instead.
func (r *lineReader) isAtEnd() bool {
	_, err := r.source.Peek(1)
	return errors.Is(err, io.EOF)
}

func (r *lineReader) readLine() (pktline.Kind, string, error) {
	kind, line, err := r.packets.ReadLine()
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return kind, "", newRequestError("read the request: %w", err)
	}
	if r.byteCount += int64(pktline.HeaderSize + len(line)); r.byteCount > r.maxSize {
		return kind, "", newRequestError("the request exceeds the negotiation size limit of %d bytes; fetch fewer refs at once", r.maxSize)
	}
	return kind, line, nil
}

// readSection passes each line to parse, and returns the control packet that follows them.
func (r *lineReader) readSection(parse func(line string) error) (pktline.Kind, error) {
	for {
		kind, line, err := r.readLine()
		if err != nil || kind != pktline.Data {
			return kind, err
		}
		if err := parse(line); err != nil {
			return kind, err
		}
	}
}

// readUntilFlush passes each line before the next flush packet to parse.
func (r *lineReader) readUntilFlush(parse func(line string) error) error {
	kind, err := r.readSection(parse)
	if err == nil && kind != pktline.Flush {
		return errExpectedFlush
	}
	return err
}

var errExpectedFlush = newRequestError("expected a flush packet")

func newUnexpectedLineError(line string) error {
	return newRequestError("unexpected line %.100q", line)
}
