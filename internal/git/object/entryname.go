package object

import (
	"bytes"
	"unicode/utf8"
)

// specialBytes marks the bytes of which every dangerous name has one, unless it
// starts with a period.
var specialBytes = func() (table [256]bool) {
	for value := range table {
		table[value] = value == 0 || value == '/' || value == '\\' || value == '~' || value >= utf8.RuneSelf
	}
	return table
}()

// ValidateEntryName refuses a tree entry with which a checkout would write
// outside its directory or into .git, on any file system that git supports.
func ValidateEntryName(name []byte, mode Mode) error {
	if isPlainName(name) {
		return nil
	}
	switch {
	case len(name) == 0 || string(name) == "." || string(name) == ".." || bytes.ContainsAny(name, "/\x00"):
		return newInvalidError("tree entry name %.80q is not a single path component", name)
	case isHFSAlias(name, ".git") || hasNTFSComponent(name, isNTFSDotGit):
		return newInvalidError("tree entry %.80q would be checked out as .git", name)
	case mode&modeTypeMask != modeRegularFile && isDotGitmodules(name):
		return newInvalidError("tree entry %.80q would be checked out as .gitmodules but is not a regular file", name)
	}
	return nil
}

func isDotGitmodules(name []byte) bool {
	return isHFSAlias(name, ".gitmodules") || hasNTFSComponent(name, isNTFSDotGitmodules)
}

func isPlainName(name []byte) bool {
	for _, value := range name {
		if specialBytes[value] {
			return false
		}
	}
	return len(name) > 0 && name[0] != '.'
}

// isHFSAlias reports whether HFS+, which ignores letter case and some code
// points, resolves name to target. As in git, invalid UTF-8 ends the name.
func isHFSAlias(name []byte, target string) bool {
	for len(name) > 0 {
		codePoint, size := utf8.DecodeRune(name)
		if codePoint == utf8.RuneError && size == 1 || codePoint == 0xfffe || codePoint == 0xffff {
			break
		}
		if !isIgnoredByHFS(codePoint) {
			if target == "" || toLower(name[0]) != target[0] {
				return false
			}
			target = target[1:]
		}
		name = name[size:]
	}
	return target == ""
}

func isIgnoredByHFS(codePoint rune) bool {
	return 0x200c <= codePoint && codePoint <= 0x200f || 0x202a <= codePoint && codePoint <= 0x202e ||
		0x206a <= codePoint && codePoint <= 0x206f || codePoint == 0xfeff
}

// hasNTFSComponent splits name at backslashes, removes from each component the
// stream name and the trailing spaces and periods, which NTFS ignores, and
// reports whether one of them matches.
func hasNTFSComponent(name []byte, matches func(component []byte) bool) bool {
	for component := range bytes.SplitSeq(name, []byte{'\\'}) {
		component, _, _ = bytes.Cut(component, []byte{':'})
		if matches(bytes.TrimRight(component, " .")) {
			return true
		}
	}
	return false
}

func isNTFSDotGit(component []byte) bool {
	return equalIgnoringCase(component, ".git") || equalIgnoringCase(component, "git~1")
}

// isNTFSDotGitmodules also matches the 8.3 short names of .gitmodules:
// gitmod~1 to gitmod~4, and a prefix of the hashed name gi7eba with a number.
func isNTFSDotGitmodules(component []byte) bool {
	const shortNameLength, hashedName = 8, "gi7eba"
	prefix, number, _ := bytes.Cut(component, []byte{'~'})
	if len(component) != shortNameLength || len(number) == 0 {
		return equalIgnoringCase(component, ".gitmodules")
	}
	if number[0] == '0' || len(bytes.Trim(number, "0123456789")) > 0 {
		return false
	}
	return equalIgnoringCase(prefix, hashedName[:len(prefix)]) || equalIgnoringCase(prefix, "gitmod") && number[0] <= '4'
}

// equalIgnoringCase compares ASCII letters only, unlike bytes.EqualFold.
func equalIgnoringCase(name []byte, lowercase string) bool {
	if len(name) != len(lowercase) {
		return false
	}
	for i, value := range name {
		if toLower(value) != lowercase[i] {
			return false
		}
	}
	return true
}

func toLower(value byte) byte {
	if 'A' <= value && value <= 'Z' {
		return value + 'a' - 'A'
	}
	return value
}
