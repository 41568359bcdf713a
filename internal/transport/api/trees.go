package api

import (
	"cmp"
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/service/browse"
)

func (w *jsonWriter) addPath(path string) { w.addNamedPath("path", path) }

// addNamedPath also adds the exact bytes of a path that is not valid UTF-8.
func (w *jsonWriter) addNamedPath(name, path string) {
	addString(w, name, path)
	if !utf8.ValidString(path) {
		addString(w, name+"_base64", base64.StdEncoding.EncodeToString([]byte(path)))
	}
}

func (w *jsonWriter) addObjectMembers(format object.Format, mode object.Mode, id object.ID) {
	addString(w, "type", mode.GetType().String())
	w.startValue("mode")
	w.data = append(w.data, '"')
	for shift := 15; shift >= 0; shift -= 3 { // Six octal digits.
		w.data = append(w.data, '0'+byte(mode>>shift&7))
	}
	w.data = append(w.data, '"')
	if id.IsZero() { // An import may have brought in such a submodule.
		addString(w, "id", format.FormatID(id))
	} else {
		w.addID("id", id)
	}
}

func (w *jsonWriter) addEntry(format object.Format, entry *browse.Entry, size int64) {
	w.openContainer("", '{')
	w.addPath(entry.Path)
	w.addObjectMembers(format, entry.Mode, entry.ID)
	if entry.Mode.GetType() == object.TypeBlob {
		w.startValue("size")
		w.data = strconv.AppendInt(w.data, size, 10)
	}
	w.closeContainer('}')
}

func listTree(c *call) error {
	page, pageErr := c.parsePageRequest()
	isRecursive, flagErr := c.parseBoolParameter("recursive")
	if err := cmp.Or(pageErr, flagErr); err != nil {
		return err
	}
	reader, commit, err := c.openTree(cmp.Or(page.To, c.query.Get("revision")))
	if err != nil {
		return err
	}
	directory, err := reader.FindEntry(c.ctx, commit, c.query.Get("path"), object.TypeTree)
	if err != nil {
		return err
	}
	listEntries := reader.ListDirectory
	if isRecursive {
		listEntries = reader.ListFiles
	}
	entries, err := listEntries(c.ctx, directory, string(page.Key), page.limit+1)
	if err != nil {
		return err
	}
	page.To = commit.ID.String()
	entries, link := trimPage(entries, page, func(entry browse.Entry) string { return entry.Path })
	sizes, err := reader.GetBlobSizes(c.ctx, entries)
	if err != nil {
		return err
	}
	return c.writePage(link, func(w *jsonWriter) error {
		w.addID("commit", commit.ID)
		w.openContainer("entries", '[')
		for index := range entries {
			w.addEntry(reader.GetFormat(), &entries[index], sizes[index])
		}
		w.closeContainer(']')
		return nil
	})
}
