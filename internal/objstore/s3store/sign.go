package s3store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

const signingAlgorithm = "AWS4-HMAC-SHA256"

// requestSigner computes the same Signature Version 4 as the SDK's signer, with fewer allocations. See journal/server-cpu.md.
type requestSigner struct {
	lastKey atomic.Pointer[signingKey]
}

type signingKey struct {
	secret, date, scope string
	key                 []byte
}

type signedHeader struct{ name, value string }

// signRequest requires request.Host, and a URL whose RawPath and RawQuery are canonical. region must never change.
func (s *requestSigner) signRequest(request *http.Request, credentials aws.Credentials, region, bodyHash string, now time.Time) {
	timestamp := now.UTC().Format("20060102T150405Z")
	request.Header["X-Amz-Date"] = []string{timestamp}
	if credentials.SessionToken != "" {
		request.Header["X-Amz-Security-Token"] = []string{credentials.SessionToken}
	}
	text, names := make([]byte, 0, 2<<10), make([]byte, 0, 256)
	text = appendStrings(text, request.Method, "\n", request.URL.RawPath, "\n", request.URL.RawQuery, "\n")
	for _, header := range appendSignedHeaders(make([]signedHeader, 0, 8), request) {
		text, names = appendStrings(text, header.name, ":", header.value, "\n"), appendStrings(names, ";", header.name)
	}
	requestHash := sha256.Sum256(appendStrings(append(append(text, '\n'), names[1:]...), "\n", bodyHash))
	key := s.getKey(credentials.SecretAccessKey, region, timestamp[:len("20060102")])
	stringToSign := hex.AppendEncode(appendStrings(make([]byte, 0, 160), signingAlgorithm, "\n", timestamp, "\n", key.scope, "\n"), requestHash[:])
	text = appendStrings(text[:0], signingAlgorithm, " Credential=", credentials.AccessKeyID, "/", key.scope, ", SignedHeaders=")
	text = appendStrings(append(text, names[1:]...), ", Signature=")
	request.Header["Authorization"] = []string{string(hex.AppendEncode(text, computeHMAC(key.key, stringToSign)))}
}

// appendSignedHeaders returns all headers but User-Agent in canonical form and order.
func appendSignedHeaders(headers []signedHeader, request *http.Request) []signedHeader {
	headers = append(headers, signedHeader{"host", request.Host})
	if request.ContentLength > 0 {
		headers = append(headers, signedHeader{"content-length", strconv.FormatInt(request.ContentLength, 10)})
	}
	for name, values := range request.Header {
		value := strings.TrimSpace(strings.Join(values, ","))
		for strings.Contains(value, "  ") {
			value = strings.ReplaceAll(value, "  ", " ")
		}
		if name != "User-Agent" {
			headers = append(headers, signedHeader{strings.ToLower(name), value})
		}
	}
	slices.SortFunc(headers, func(left, right signedHeader) int { return strings.Compare(left.name, right.name) })
	return headers
}

func (s *requestSigner) getKey(secret, region, date string) *signingKey {
	if last := s.lastKey.Load(); last != nil && last.secret == secret && last.date == date {
		return last
	}
	derived := &signingKey{secret: secret, date: date, scope: date + "/" + region + "/s3/aws4_request", key: []byte("AWS4" + secret)}
	for _, part := range []string{date, region, "s3", "aws4_request"} {
		derived.key = computeHMAC(derived.key, []byte(part))
	}
	s.lastKey.Store(derived)
	return derived
}

func computeHMAC(key, data []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(data)
	return mac.Sum(nil)
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}
