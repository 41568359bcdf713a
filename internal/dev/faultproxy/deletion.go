package faultproxy

import (
	"encoding/xml"
	"net/http"
	"time"

	"github.com/veltrane/packlog/internal/dev/httprelay"
)

type deleteResult struct {
	XMLName xml.Name   `xml:"DeleteResult"`
	Errors  []keyError `xml:"Error"`
}

type keyError struct{ Key, Code string }

// parseDeletedKeys returns nil for a malformed batch deletion, which the store refuses.
func parseDeletedKeys(body []byte) []string {
	var document struct {
		Keys []string `xml:"Object>Key"`
	}
	if xml.Unmarshal(body, &document) != nil {
		return nil
	}
	return document.Keys
}

// throttleKeys answers a batch deletion with SlowDown for its throttled keys. The
// signature covers the list of keys, so the store deletes those too, as it may after any error.
func (p *Proxy) throttleKeys(client *httprelay.Connection, request *storeRequest, latency time.Duration, entry *TraceEntry) (keepAlive bool) {
	time.Sleep(latency)
	if entry.Status = p.applyWithoutReply(request); entry.Status != http.StatusOK {
		return client.WriteResponse(http.StatusBadGateway, formatError("BadGateway", "the store has failed the batch deletion"), true) == nil
	}
	var result deleteResult
	for _, key := range request.throttledKeys {
		result.Errors = append(result.Errors, keyError{Key: key, Code: "SlowDown"})
	}
	body, _ := xml.Marshal(result) // Every field has an encoding.
	return client.WriteResponse(http.StatusOK, string(body), true) == nil
}
