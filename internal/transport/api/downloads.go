package api

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"

	"github.com/veltrane/packlog/internal/git/object"
	"github.com/veltrane/packlog/internal/process/admission"
	"github.com/veltrane/packlog/internal/process/trace"
	"github.com/veltrane/packlog/internal/service/browse"
	"github.com/veltrane/packlog/internal/service/clientio"
)

const (
	commitHeader    = "Packlog-Commit"
	modeHeader      = "Packlog-Mode"
	maxPrefixLength = 1024
	// downloadBufferSize exceeds the buffers of net/http, whose content an aborted response discards with its status.
	downloadBufferSize = 16 << 10
)

// openEntry resolves the parameters "revision" and "path".
func (c *call) openEntry(expectedType object.Type) (*browse.Reader, *browse.Commit, browse.Entry, error) {
	reader, commit, err := c.openTree(c.query.Get("revision"))
	if err != nil {
		return nil, nil, browse.Entry{}, err
	}
	c.response.Header().Set(commitHeader, commit.ID.String())
	entry, err := reader.FindEntry(c.ctx, commit, c.query.Get("path"), expectedType)
	return reader, commit, entry, err
}

// sendDownload streams an attachment, whose type never depends on its name or content.
func (c *call) sendDownload(contentType, fileName string, writeBody func(io.Writer) error) error {
	c.response.Header().Set("Content-Type", contentType)
	c.response.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fileName}))
	return c.streamBody(writeBody)
}

// streamBody sends the output of writeBody, and releases the reservation. It returns an error only if it has sent nothing.
func (c *call) streamBody(writeBody func(io.Writer) error) error {
	sendStatus := sync.OnceFunc(func() {
		c.isRestartable = false
		if c.response.Header().Get("Content-Range") != "" {
			c.response.WriteHeader(http.StatusPartialContent)
		}
	})
	if c.request.Method == http.MethodHead {
		sendStatus()
		return nil
	}
	trace.StartPhase(c.ctx, trace.PhaseSend)
	c.reservation.ReleaseCount()
	output := &downloadOutput{Output: clientio.NewOutput(c.ctx, c.SpoolDirectory, c.response), sendStatus: sendStatus}
	buffered := bufio.NewWriterSize(output, downloadBufferSize)
	err := writeBody(buffered)
	c.reservation.Release()
	if err == nil {
		err = buffered.Flush()
	} else if !output.hasStarted {
		c.response.Header().Del("Content-Disposition")
		c.response.Header().Del("Content-Range")
		return err
	}
	c.abortOnError(cmp.Or(err, output.Drain()))
	return nil
}

// downloadOutput records whether the status of the response can still change.
type downloadOutput struct {
	*clientio.Output
	sendStatus func()
	hasStarted bool
}

func (o *downloadOutput) Write(data []byte) (int, error) {
	o.hasStarted = true
	o.sendStatus()
	return o.Output.Write(data)
}

func getRawFile(c *call) error {
	if c.query.Get("path") == "" {
		return newBadRequest(`missing query parameter "path"`)
	}
	reader, _, file, err := c.openEntry(object.TypeBlob)
	if err != nil {
		return err
	}
	c.response.Header().Set(modeHeader, fmt.Sprintf("%06o", file.Mode)) // The ETag does not cover it, so a cache takes it from status 304 too.
	if c.respondIfUnmodified(strconv.Quote(file.ID.String())) {
		return nil
	}
	sizes, err := reader.GetBlobSizes(c.ctx, []browse.Entry{file})
	if err != nil {
		return err
	}
	offset, length, err := c.selectRange(sizes[0])
	if err != nil {
		return err
	}
	c.response.Header().Set("Accept-Ranges", "bytes")
	c.response.Header().Set("Content-Length", strconv.FormatInt(length, 10))
	return c.sendDownload("application/octet-stream", path.Base(file.Path), func(output io.Writer) error {
		// The stream pins pack blocks, so it must be unreachable while sendDownload waits for the client.
		_, content, err := reader.OpenBlob(c.ctx, file.ID)
		if err != nil {
			return err
		}
		defer content.Close()
		if _, err := admission.Copy(c.ctx, io.Discard, io.LimitReader(content, offset)); err != nil {
			return err
		}
		_, err = io.CopyN(output, content, length)
		return cmp.Or(err, content.Close())
	})
}

func getArchive(c *call) error {
	prefix, err := parseArchivePrefix(c.query.Get("prefix"))
	if err != nil {
		return err
	}
	reader, commit, directory, err := c.openEntry(object.TypeTree)
	if err != nil {
		return err
	}
	// The ETag is weak because another version may compress the same files differently.
	if c.respondIfUnmodified("W/" + computeETag(fmt.Appendf(nil, "%s %q %q", commit.ID, directory.Path, prefix))) {
		return nil
	}
	archive, err := reader.PrepareArchive(c.ctx, commit, directory, prefix)
	if err != nil {
		return err
	}
	fileName := fmt.Sprintf("%s-%.12s.tar.gz", path.Base(string(c.repo.Name)), commit.ID)
	return c.sendDownload("application/gzip", fileName, func(output io.Writer) error { return archive.Write(c.ctx, output) })
}

// parseArchivePrefix refuses a directory that would let an extraction write elsewhere.
func parseArchivePrefix(text string) (string, error) {
	if len(text) > maxPrefixLength {
		return "", newBadRequest("prefix length exceeds the limit of %d bytes", maxPrefixLength)
	}
	names := browse.SplitPath(text)
	for _, name := range names {
		if err := object.ValidateEntryName([]byte(name), object.ModeTree); err != nil {
			return "", newBadRequest("invalid prefix: %w", err)
		}
	}
	return strings.Join(names, "/"), nil
}
