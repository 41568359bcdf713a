// Package lfspointer recognizes the blobs that Git LFS commits in place of a file's content.
package lfspointer

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	// MinSize is below the size of the shortest pointer.
	MinSize = 100
	// MaxSize is the limit of the Git LFS specification.
	MaxSize = 1024
)

var pointerSyntax = regexp.MustCompile(`\A\s*version https?://(?:git-lfs\.github\.com/spec/v1|hawser\.github\.com/spec/v1|git-media\.io/v/2)[\r\n]+` +
	`(?:ext-\d-.+[\r\n]+)*oid sha256:([0-9a-f]{64})[\r\n]+(?:ext-\d-.+[\r\n]+)*size 0*[1-9]\d*\s*\z`)

// ParseOID returns the hexadecimal SHA-256 of the object that git-lfs downloads for the blob content.
// It returns "" if content is no pointer or has the size 0, for which git-lfs transfers nothing.
func ParseOID(content []byte) string {
	if len(content) > MaxSize {
		return ""
	}
	if match := pointerSyntax.FindSubmatch(content); match != nil {
		return string(match[1])
	}
	return ""
}

// ParseSize returns the size in a pointer for which ParseOID has a result, or -1 if that overflows.
func ParseSize(content []byte) int64 {
	fields := strings.Fields(string(content))
	size, err := strconv.ParseInt(fields[len(fields)-1], 10, 64)
	if err != nil {
		return -1
	}
	return size
}

// ListSpellings returns the pointer that git-lfs writes for an object without extensions, and its variants with other line endings.
func ListSpellings(oid string, size int64) []string {
	canonical := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, size)
	withCRLF := strings.ReplaceAll(canonical, "\n", "\r\n")
	return []string{canonical, withCRLF, strings.TrimSpace(canonical), strings.TrimSpace(withCRLF)}
}

// ParseNoncanonicalOID is ParseOID, but returns "" for a result of ListSpellings.
func ParseNoncanonicalOID(content []byte) string {
	oid := ParseOID(content)
	if oid == "" {
		return ""
	}
	if slices.Contains(ListSpellings(oid, ParseSize(content)), string(content)) {
		return ""
	}
	return oid
}
