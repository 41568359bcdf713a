package repoimport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// maxBundleLineLength exceeds the longest ref name that a push accepts, and the subject of a prerequisite commit.
const maxBundleLineLength = 1 << 20

// openBundle reads the header of a file in the format of gitformat-bundle(5).
func openBundle(path string) (*Source, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	source := &Source{refs: make(map[string]object.ID)}
	headerSize, err := source.readBundleHeader(bufio.NewReaderSize(file, maxBundleLineLength))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, name := range source.listBranchesByPreference() {
		if source.refs[name] == source.refs["HEAD"] {
			source.headCandidates = append(source.headCandidates, name)
		}
	}
	maps.DeleteFunc(source.refs, func(name string, _ object.ID) bool { return !strings.HasPrefix(name, "refs/") })
	source.writePack = func(_ context.Context, _, _ []object.ID, output io.Writer) error {
		return copyFile(output, path, headerSize)
	}
	return source, nil
}

func (s *Source) readBundleHeader(reader *bufio.Reader) (headerSize int64, err error) {
	line, _ := reader.ReadSlice('\n')
	if signature := string(line); signature != "# v2 git bundle\n" && signature != "# v3 git bundle\n" {
		return 0, errors.New("the file is not a git bundle of version 2 or 3")
	}
	for headerSize = int64(len(line)); string(line) != "\n"; headerSize += int64(len(line)) {
		if line, err = reader.ReadSlice('\n'); err == nil {
			err = s.parseBundleLine(strings.TrimSuffix(string(line), "\n"))
		}
		if err != nil {
			return 0, fmt.Errorf("read the bundle header: %w", err)
		}
	}
	return headerSize, nil
}

func (s *Source) parseBundleLine(line string) (err error) {
	switch formatName, isFormat := strings.CutPrefix(line, "@object-format="); {
	case isFormat:
		s.format, err = object.ParseFormat(formatName)
	case strings.HasPrefix(line, "@"):
		err = fmt.Errorf("unsupported capability %.80q: create the bundle without a filter", line)
	case line != "" && !strings.HasPrefix(line, "-"): // The closure check of the push covers the prerequisites.
		err = s.addRef(line)
	}
	return err
}

func copyFile(output io.Writer, path string, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(output, io.NewSectionReader(file, offset, math.MaxInt64))
	return err
}
