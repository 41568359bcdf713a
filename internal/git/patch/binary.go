package patch

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/klauspost/compress/zlib"

	"github.com/veltrane/packlog/internal/git/object"
)

const (
	// lengthLetters holds the first character of a line of 1 to 52 bytes.
	lengthLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	base85Digits  = "0123456789" + lengthLetters + "!#$%&()*+-;<=>?@^_`{|}~"
)

// writeBinary writes header and both blobs, so that the patch can also be applied in reverse.
func (w *Writer) writeBinary(header []byte, oldID, newID object.ID) error {
	if err := w.writeLiteral(append(header, "GIT binary patch\n"...), newID); err != nil {
		return err
	}
	return w.writeLiteral(nil, oldID)
}

// writeLiteral writes header, and the whole content of the blob id, which is empty for the zero ID.
func (w *Writer) writeLiteral(header []byte, id object.ID) (err error) {
	size, content := int64(0), io.NopCloser(strings.NewReader(""))
	if !id.IsZero() {
		if size, content, err = w.OpenBlob(id); err != nil {
			return err
		}
	}
	defer content.Close()
	output := bufio.NewWriter(w.Output) // Flush reports its first error.
	fmt.Fprintf(output, "%sliteral %d\n", header, size)
	compressor := zlib.NewWriter(base85Writer{output})
	_, copyErr := io.Copy(compressor, content)
	closeErr := compressor.Close()
	fmt.Fprintln(output)
	return cmp.Or(copyErr, closeErr, output.Flush())
}

// base85Writer writes lines of git's base 85, whose digits differ from those of Ascii85.
type base85Writer struct{ output *bufio.Writer }

func (w base85Writer) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, len(lengthLetters)) {
		line := append(w.output.AvailableBuffer(), lengthLetters[len(chunk)-1])
		for word := range slices.Chunk(chunk, 4) {
			var padded [4]byte
			copy(padded[:], word)
			for value, divisor := binary.BigEndian.Uint32(padded[:]), uint32(85*85*85*85); divisor > 0; divisor /= 85 {
				line = append(line, base85Digits[value/divisor%85])
			}
		}
		if _, err := w.output.Write(append(line, '\n')); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
