package frontend

import (
	"bytes"
	"net/http"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/singleflight"
)

const (
	maxCacheSize = 2 << 30
	// maxIdleTime keeps the cache below its limit, at which it would refuse large new entries.
	maxIdleTime = 30 * time.Second
	// minCachedSize excludes the bodies that cost a shard no more than a status 304.
	minCachedSize = 8 << 10
)

// objectCache keeps the bodies of recent reads, which spreads the bytes of a
// popular object over all front ends. Every read still reaches the object's
// shard, and a copy is used only if the shard has just confirmed its ETag.
type objectCache struct {
	// responses is keyed by path, followed by the Range header if there is one.
	responses *otter.Cache[string, *response]
	loads     singleflight.Group
}

// sendFunc sends a request to the shard of its key.
type sendFunc func(*http.Request) (*response, error)

func newObjectCache() *objectCache {
	return &objectCache{responses: otter.Must(&otter.Options[string, *response]{
		MaximumWeight:    maxCacheSize,
		ExpiryCalculator: otter.ExpiryAccessing[string, *response](maxIdleTime),
		Weigher:          func(_ string, cached *response) uint32 { return uint32(min(len(cached.body), maxCacheSize)) },
	})}
}

// readObject answers a GET of an object or of a range of it.
func (c *objectCache) readObject(request *http.Request, send sendFunc) (http.Handler, error) {
	if whole, isFound := c.responses.GetIfPresent(request.URL.Path); isFound {
		return c.revalidateCopy(request, send, whole, wholeObject{whole})
	}
	if _, isFound := c.responses.GetIfPresent(getCacheKey(request)); !isFound {
		// Concurrent reads wait for the first, but must not share its response, which may predate them.
		var result *response
		var err error
		_, _, _ = c.loads.Do(getCacheKey(request), func() (any, error) {
			result, err = c.loadResponse(request, send)
			return result, err
		})
		if result != nil || err != nil {
			return result, err
		}
	}
	if cached, isFound := c.responses.GetIfPresent(getCacheKey(request)); isFound {
		return c.revalidateCopy(request, send, cached, cached)
	}
	return c.loadResponse(request, send)
}

// revalidateCopy returns handler if cached is current, and the shard's response otherwise.
func (c *objectCache) revalidateCopy(request *http.Request, send sendFunc, cached *response, handler http.Handler) (http.Handler, error) {
	conditional := request.Clone(request.Context())
	conditional.Header.Set("If-None-Match", cached.header.Get("ETag"))
	result, err := c.loadResponse(conditional, send)
	if err == nil && result.status == http.StatusNotModified {
		return handler, nil
	}
	c.responses.Invalidate(request.URL.Path) // An outdated copy of the whole object would hide the ranges.
	return result, err
}

func (c *objectCache) loadResponse(request *http.Request, send sendFunc) (*response, error) {
	result, err := send(request)
	if err == nil && result.status <= http.StatusPartialContent && len(result.body) >= minCachedSize {
		result.header.Del("Date") // Clients set their clocks by it.
		c.responses.Set(getCacheKey(request), result)
	}
	return result, err
}

func getCacheKey(request *http.Request) string {
	if byteRange := request.Header.Get("Range"); byteRange != "" {
		return request.URL.Path + "\n" + byteRange
	}
	return request.URL.Path
}

// wholeObject answers a request for any range of an object.
type wholeObject struct{ *response }

func (o wholeObject) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("ETag", o.header.Get("ETag"))
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(o.body))
}
