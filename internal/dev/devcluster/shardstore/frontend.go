package shardstore

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // S3 defines an ETag as an MD5 digest.
	"encoding/xml"
	"errors"
	"fmt"
	"html"
	"net"
	"net/http"
	"net/rpc"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltrane/packlog/internal/objstore"
	"github.com/veltrane/packlog/internal/objstore/s3store"
)

const (
	maxInlineSize = 8 << 10
	maxPageSize   = 1000
	// partETagFormat holds the Extent of a part, so a multipart upload has no other state.
	// An incomplete upload is therefore neither listed nor freed.
	partETagFormat = `"%x-%d"`
)

// Frontend serves the path-style S3 requests of packlog, for one bucket. Any number of front ends can share the shards.
type Frontend struct {
	index  objectIndex
	chunks *chunkStore
}

// DialFrontend connects to the shards at addresses (HOST:PORT). All front ends need the same addresses, in the same order,
// and the same spreadPrefix, which starts the names of the repositories that are too busy for one shard.
func DialFrontend(addresses []string, spreadPrefix string) (*Frontend, error) {
	f := &Frontend{objectIndex{spreadPrefix: spreadPrefix}, newChunkStore()}
	// Chunks have their own connections, so that they delay no small request.
	for _, clients := range []*[]*rpc.Client{&f.index.shards, &f.chunks.shards} {
		for _, address := range addresses {
			client, err := rpc.Dial("tcp", address)
			if err != nil {
				return nil, errors.Join(err, f.Close())
			}
			*clients = append(*clients, client)
		}
	}
	return f, nil
}

// Close closes the connections to the shards.
func (f *Frontend) Close() (err error) {
	for _, client := range slices.Concat(f.index.shards, f.chunks.shards) {
		err = errors.Join(err, client.Close())
	}
	return err
}

// ServeHTTP implements http.Handler.
func (f *Frontend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Server", s3store.EmbeddedServerName)
	if err := f.routeRequest(writer, request); err != nil {
		writeError(writer, http.StatusInternalServerError, "InternalError", err.Error())
	}
}

func writeError(writer http.ResponseWriter, status int, code, message string) {
	writer.WriteHeader(status)
	writeDocument(writer, "Error", fmt.Appendf(nil, "<Code>%s</Code><Message>%s</Message>", code, html.EscapeString(message)))
}

func writeDocument(writer http.ResponseWriter, rootName string, content []byte) {
	_, _ = fmt.Fprintf(writer, "<%s>%s</%[1]s>", rootName, content) // The client has disconnected.
}

func (f *Frontend) routeRequest(writer http.ResponseWriter, request *http.Request) error {
	body := bytes.NewBuffer(make([]byte, 0, request.ContentLength+bytes.MinRead))
	if _, err := body.ReadFrom(request.Body); err != nil {
		return err
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch method, query := request.Method, request.URL.Query(); {
	case query.Has("list-type"):
		return f.listObjects(writer, query)
	case query.Has("delete"):
		return f.deleteObjects(writer, body.Bytes())
	case query.Has("uploads") || query.Has("uploadId"):
		return f.serveMultipartRequest(writer, request, key, body.Bytes())
	case method == http.MethodPut:
		return f.putObject(writer, request, key, body.Bytes())
	case method == http.MethodDelete:
		return f.index.deleteObjects([]string{key}, f.chunks.scheduleDeletion)
	case method == http.MethodGet && key != "":
		return f.getObject(writer, request, key)
	}
	writeError(writer, http.StatusNotImplemented, "NotImplemented", request.RequestURI)
	return nil
}

func (f *Frontend) getObject(writer http.ResponseWriter, request *http.Request, key string) error {
	object, err := f.index.getObject(key)
	if err != nil {
		return err
	} else if object.Key == "" {
		writeError(writer, http.StatusNotFound, "NoSuchKey", key)
		return nil
	}
	var byteRange objstore.Range
	var lastOffset int64
	fieldCount, _ := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &byteRange.Offset, &lastOffset) // Both fields are optional.
	if fieldCount == 2 {
		byteRange.Length = lastOffset + 1 - byteRange.Offset
	}
	start, end := byteRange.GetBounds(object.Size)
	if fieldCount > 0 && start >= end {
		writeError(writer, http.StatusRequestedRangeNotSatisfiable, "InvalidRange", key)
		return nil
	}
	buffers, err := f.chunks.readRange(request.Context(), object.Extents, start, end)
	if err != nil {
		return err
	} else if object.Extents == nil {
		buffers = net.Buffers{object.InlineData[start:end]}
	}
	writer.Header().Set("ETag", object.ETag)
	writer.Header().Set("Content-Length", strconv.FormatInt(end-start, 10))
	if fieldCount > 0 {
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, object.Size))
		writer.WriteHeader(http.StatusPartialContent)
	}
	_, _ = buffers.WriteTo(writer) // The client has disconnected.
	return nil
}

func (f *Frontend) putObject(writer http.ResponseWriter, request *http.Request, key string, data []byte) error {
	object := Object{Key: key, ETag: fmt.Sprintf(`"%x"`, md5.Sum(data)), Size: int64(len(data))} //nolint:gosec // See the import.
	if len(data) <= maxInlineSize {
		object.InlineData = data
		return f.commitObject(writer, request, object)
	}
	extent, err := f.chunks.writeExtent(data)
	if err != nil {
		return err
	}
	object.Extents = []Extent{extent}
	return f.commitObject(writer, request, object)
}

// commitObject makes object visible, unless the precondition of request fails. Its extents must have been written.
func (f *Frontend) commitObject(writer http.ResponseWriter, request *http.Request, object Object) error {
	isConditional := request.Header.Get("If-None-Match") == "*"
	previous, err := f.index.putObject(PutRequest{object, isConditional})
	if isConditional && previous.Key != "" {
		f.chunks.scheduleDeletion(object.Extents)
		writeError(writer, http.StatusPreconditionFailed, "PreconditionFailed", object.Key)
	} else if err == nil {
		if !slices.Equal(previous.Extents, object.Extents) { // They are equal if a multipart upload is completed twice.
			f.chunks.scheduleDeletion(previous.Extents)
		}
		writer.Header().Set("ETag", object.ETag)
	}
	return err
}

func (f *Frontend) serveMultipartRequest(writer http.ResponseWriter, request *http.Request, key string, body []byte) error {
	switch {
	case request.Method == http.MethodGet:
		writeDocument(writer, "ListMultipartUploadsResult", nil)
	case request.URL.Query().Has("uploads"):
		writeDocument(writer, "InitiateMultipartUploadResult", []byte("<UploadId>0</UploadId>"))
	case request.Method == http.MethodPut:
		extent, err := f.chunks.writeExtent(body)
		writer.Header().Set("ETag", fmt.Sprintf(partETagFormat, extent.ID, extent.Size))
		return err
	case request.Method == http.MethodPost:
		return f.completeUpload(writer, request, key, body)
	}
	return nil
}

func (f *Frontend) completeUpload(writer http.ResponseWriter, request *http.Request, key string, body []byte) error {
	var document struct {
		ETags []string `xml:"Part>ETag"`
	}
	if err := xml.Unmarshal(body, &document); err != nil {
		return err
	}
	object := Object{Key: key}
	for _, etag := range document.ETags {
		var extent Extent
		if _, err := fmt.Sscanf(etag, partETagFormat, &extent.ID, &extent.Size); err != nil {
			return fmt.Errorf("parse the part ETag %s: %w", etag, err)
		}
		object.ETag, object.Size, object.Extents = etag, object.Size+extent.Size, append(object.Extents, extent)
	}
	if err := f.commitObject(writer, request, object); err != nil {
		return err
	}
	writeDocument(writer, "CompleteMultipartUploadResult", nil)
	return nil
}

func (f *Frontend) deleteObjects(writer http.ResponseWriter, body []byte) error {
	var document struct {
		Keys []string `xml:"Object>Key"`
	}
	if err := xml.Unmarshal(body, &document); err != nil {
		return err
	}
	if err := f.index.deleteObjects(document.Keys, f.chunks.scheduleDeletion); err != nil {
		return err
	}
	writeDocument(writer, "DeleteResult", nil)
	return nil
}

func (f *Frontend) listObjects(writer http.ResponseWriter, query url.Values) error {
	pageSize, err := strconv.Atoi(query.Get("max-keys"))
	if err != nil || pageSize < 1 || pageSize > maxPageSize {
		pageSize = maxPageSize
	}
	entries, err := f.index.listObjects(ListRequest{
		Prefix: query.Get("prefix"), StartAfter: cmp.Or(query.Get("continuation-token"), query.Get("start-after")),
		GroupsByDirectory: query.Get("delimiter") == "/", Limit: pageSize + 1,
	})
	if err != nil {
		return err
	}
	content := fmt.Appendf(nil, "<IsTruncated>%t</IsTruncated>", len(entries) > pageSize)
	if len(entries) > pageSize {
		entries = entries[:pageSize]
		content = fmt.Appendf(content, "<NextContinuationToken>%s</NextContinuationToken>", html.EscapeString(entries[pageSize-1].Key))
	}
	for _, entry := range entries {
		if entry.ETag == "" {
			content = fmt.Appendf(content, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", html.EscapeString(entry.Key))
			continue
		}
		content = fmt.Appendf(content, "<Contents><Key>%s</Key><LastModified>%s</LastModified><ETag>%s</ETag><Size>%d</Size></Contents>",
			html.EscapeString(entry.Key), time.UnixMilli(entry.ModifiedAt).UTC().Format(time.RFC3339Nano), entry.ETag, entry.Size)
	}
	writeDocument(writer, "ListBucketResult", content)
	return nil
}
