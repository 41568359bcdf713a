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
	"github.com/veltrane/packlog/internal/maintenance/repack"
	"github.com/veltrane/packlog/internal/process/tempfile"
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
	source.bundle = &bundlePack{path: path, offset: headerSize}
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
	case strings.HasPrefix(line, "-"): // The closure check of the push covers the prerequisites.
		s.hasPrerequisites = true
	case line != "":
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

// bundlePack locates the pack of a bundle. directory, unless nil, is a temporary repository with its objects.
type bundlePack struct {
	path      string
	offset    int64
	directory *tempfile.Directory
}

// indexLargeBundle lets git index a bundle that exceeds limit, so that it is imported in batches. If that
// fails, as without git, the bundle stays one push, which reports any damage. So does an incremental one.
func (s *Source) indexLargeBundle(ctx context.Context, limit repack.SegmentLimit, spoolDirectory string) {
	if s.bundle == nil || s.hasPrerequisites || !errors.Is(copyFile(&packMeter{limit: limit}, s.bundle.path, s.bundle.offset), errBatchTooLarge) {
		return
	}
	file, err := os.Open(s.bundle.path)
	if err != nil {
		return
	}
	defer file.Close()
	if s.bundle.directory, err = tempfile.CreateDirectory(spoolDirectory, "packlog-bundle-"); err != nil {
		return
	}
	local := localRepository(s.bundle.directory.GetPath())
	if _, err = local.readOutput(ctx, "", "init", "--bare", "--object-format="+s.format.String()); err == nil {
		_, err = local.pipeThroughGit(ctx, io.NewSectionReader(file, s.bundle.offset, math.MaxInt64), io.Discard, "index-pack", "--stdin")
	}
	if err == nil {
		s.writePack, s.listCommits = local.writePack, local.listCommits
	}
}

func (s *Source) removeIndexedBundle() {
	if s.bundle != nil && s.bundle.directory != nil {
		_ = s.bundle.directory.RemoveAll() // The import does not depend on it.
	}
}
