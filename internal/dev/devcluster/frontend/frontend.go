// Package frontend presents several development stores as one, so that a
// benchmark on separate machines is not limited by one store's cores or link.
// Each key belongs to one shard, which decides every request for it, so any
// number of front ends are strongly consistent. See journal/separate-machines.md.
package frontend

import (
	"bytes"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"
)

const maxIdleConnections = 1024

// Frontend serves path-style S3 requests from its shards. It changes no signed
// part of a request. A listing of multipart uploads covers only one shard.
type Frontend struct {
	shardAddresses []string
	transport      *http.Transport
	cache          *objectCache
}

// New returns a front end for the stores at shardAddresses (HOST:PORT). All
// front ends of those stores must name them in the same order.
func New(shardAddresses []string) *Frontend {
	return &Frontend{
		shardAddresses: shardAddresses,
		transport:      &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true},
		cache:          newObjectCache(),
	}
}

// response is a complete response of a shard.
type response struct {
	status int
	header http.Header
	body   []byte
}

func (r *response) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	maps.Copy(writer.Header(), r.header)
	writer.WriteHeader(r.status)
	_, _ = writer.Write(r.body)
}

// ServeHTTP implements http.Handler.
func (f *Frontend) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	result, err := f.routeRequest(request)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	result.ServeHTTP(writer, request)
}

func (f *Frontend) routeRequest(request *http.Request) (http.Handler, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	address := f.shardAddresses[int(crc32.ChecksumIEEE([]byte(key))>>1)%len(f.shardAddresses)]
	sendToOwner := func(request *http.Request) (*response, error) { return f.sendRequest(address, request, body) }
	switch query := request.URL.Query(); {
	case query.Has("list-type"):
		return f.broadcastRequest(request, body, mergeListings)
	case query.Has("delete"):
		return f.broadcastRequest(request, body, selectDeletionResult)
	case request.Method == http.MethodGet && len(query) == 0 && request.Header.Get("If-None-Match") == "":
		return f.cache.readObject(request, sendToOwner)
	default:
		return sendToOwner(request)
	}
}

func (f *Frontend) sendRequest(address string, request *http.Request, body []byte) (*response, error) {
	forwarded, err := http.NewRequestWithContext(request.Context(), request.Method, "http://"+address+request.RequestURI, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	forwarded.Host, forwarded.Header = request.Host, request.Header
	result, err := f.transport.RoundTrip(forwarded)
	if err != nil {
		return nil, err
	}
	defer result.Body.Close()
	data, err := io.ReadAll(result.Body)
	return &response{status: result.StatusCode, header: result.Header, body: data}, err
}

// broadcastRequest sends request to every shard. It returns the first response
// with a status other than 200, or else the result of combine.
func (f *Frontend) broadcastRequest(request *http.Request, body []byte, combine func([]*response) (*response, error)) (*response, error) {
	results := make([]*response, len(f.shardAddresses))
	var group errgroup.Group
	for index, address := range f.shardAddresses {
		group.Go(func() (err error) {
			results[index], err = f.sendRequest(address, request, body)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, result := range results {
		if result.status != http.StatusOK {
			return result, nil
		}
	}
	return combine(results)
}

// selectDeletionResult prefers a response that reports a key which was not deleted.
func selectDeletionResult(results []*response) (*response, error) {
	for _, result := range results {
		if bytes.Contains(result.body, []byte("<Error>")) {
			return result, nil
		}
	}
	return results[0], nil
}
