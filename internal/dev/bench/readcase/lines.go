package readcase

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"strings"

	"github.com/veltrane/packlog/internal/git/object"
)

// page has the compared fields of every paged answer.
type page struct {
	NextCursor string `json:"next_cursor"`
	Commits    []struct {
		ID      string
		Parents []string
	}
	Entries []struct{ ID, Path string }
	Changes []struct {
		Path string
		New  struct{ ID string }
	}
}

func compareLines(actual, expected []string) error {
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			return fmt.Errorf("item %d is %.200q, expected %.200q", index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("the answer has %d items, expected %d", len(actual), len(expected))
	}
	return nil
}

// findAll returns a function that lists the submatches of each match of pattern.
func findAll(pattern string) func([]byte) ([]string, error) {
	return func(answer []byte) (lines []string, _ error) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(answer), -1) {
			lines = append(lines, strings.Join(match[1:], " "))
		}
		return lines, nil
	}
}

// joinPages returns the items of all pages in answer.
func joinPages(answer []byte) (joined page, _ error) {
	for decoder := json.NewDecoder(bytes.NewReader(answer)); decoder.More(); {
		var next page
		if err := decoder.Decode(&next); err != nil {
			return joined, err
		}
		joined.Commits = append(joined.Commits, next.Commits...)
		joined.Entries = append(joined.Entries, next.Entries...)
		joined.Changes = append(joined.Changes, next.Changes...)
	}
	return joined, nil
}

func listCommits(answer []byte) (lines []string, _ error) {
	joined, err := joinPages(answer)
	for _, commit := range joined.Commits {
		lines = append(lines, commit.ID)
	}
	return lines, err
}

func listCommitsWithoutMerges(answer []byte) (lines []string, _ error) {
	joined, err := joinPages(answer)
	for _, commit := range joined.Commits {
		if len(commit.Parents) < 2 {
			lines = append(lines, commit.ID)
		}
	}
	return lines, err
}

func listEntries(answer []byte) (lines []string, _ error) {
	joined, err := joinPages(answer)
	for _, entry := range joined.Entries {
		lines = append(lines, entry.ID+" "+entry.Path)
	}
	for _, change := range joined.Changes {
		lines = append(lines, cmp.Or(change.New.ID, object.SHA1.FormatID(object.ID{}))+" "+change.Path)
	}
	return lines, err
}

// listArchive returns the name and checksum of each regular file of a tar.gz file.
func listArchive(answer []byte) (lines []string, _ error) {
	inflated, err := gzip.NewReader(bytes.NewReader(answer))
	if err != nil {
		return nil, err
	}
	for files := tar.NewReader(inflated); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return lines, nil
		}
		content, readErr := io.ReadAll(files)
		if err := cmp.Or(err, readErr); err != nil {
			return nil, err
		}
		if header.Typeflag == tar.TypeReg {
			lines = append(lines, fmt.Sprint(header.Name, " ", crc32.ChecksumIEEE(content)))
		}
	}
}
