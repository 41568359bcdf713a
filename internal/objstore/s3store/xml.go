package s3store

import (
	"bytes"
	"html"
	"iter"
)

// S3 responses are flat XML without attributes below the root, comments or
// CDATA, so that searching for tags parses them. encoding/xml would dominate
// the CPU time of a LIST; see journal/s3-client.md.

// cutElement returns the content of the first element called name, and the text after it.
func cutElement(document []byte, name string) (content, rest []byte, found bool) {
	// Searching for the name alone is fastest, because "<" is a frequent byte.
	for suffix := []byte(name + ">"); ; {
		index := bytes.Index(document, suffix)
		if index < 0 {
			return nil, nil, false
		}
		switch before := document[:index]; {
		case bytes.HasSuffix(before, []byte("<")):
			content = document[index+len(suffix):]
		case content != nil && bytes.HasSuffix(before, []byte("</")):
			rest = document[index+len(suffix):]
			return content[:len(content)-len(rest)-len(suffix)-len("</")], rest, true
		}
		document = document[index+len(suffix):]
	}
}

// findElements yields the content of every element called name.
func findElements(document []byte, name string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		content, rest, found := cutElement(document, name)
		for found && yield(content) {
			content, rest, found = cutElement(rest, name)
		}
	}
}

// findText returns the text of the first element called name, or "".
func findText(document []byte, name string) string {
	content, _, _ := cutElement(document, name)
	return html.UnescapeString(string(content))
}

// hasRootElement reports whether document is complete and its root is called name.
func hasRootElement(document []byte, name string) bool {
	document = bytes.TrimSpace(document)
	if bytes.HasPrefix(document, []byte("<?xml")) {
		_, document, _ = bytes.Cut(document, []byte("?>"))
	}
	startTag, rest, _ := bytes.Cut(bytes.TrimSpace(document), []byte(">"))
	startTag, isEmpty := bytes.CutSuffix(startTag, []byte("/"))
	if fields := bytes.Fields(startTag); len(fields) == 0 || string(fields[0]) != "<"+name {
		return false
	}
	if isEmpty {
		return len(rest) == 0 && bytes.HasSuffix(document, []byte(">"))
	}
	return bytes.HasSuffix(rest, []byte("</"+name+">"))
}
