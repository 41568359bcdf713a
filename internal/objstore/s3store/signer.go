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

const (
	signatureAlgorithm  = "AWS4-HMAC-SHA256"
	signatureTimeLayout = "20060102T150405Z"
	signatureDateSize   = len("20060102")
)

// signer implements AWS Signature Version 4 for the requests that client builds.
// The SDK's signer, against which it is tested, parses and copies each request. See journal/s3-client.md.
type signer struct {
	region string
	key    atomic.Pointer[signingKey]
}

// signingKey is valid for one secret and one date.
type signingKey struct {
	secret, date, scope string
	key                 []byte
}

// signRequest signs every header of request, whose URL must have a canonical path and query.
func (s *signer) signRequest(request *http.Request, bodyHash string, credentials aws.Credentials, now time.Time) {
	timestamp := now.UTC().Format(signatureTimeLayout)
	request.Header["X-Amz-Date"] = []string{timestamp}
	request.Header["X-Amz-Content-Sha256"] = []string{bodyHash}
	if credentials.SessionToken != "" {
		request.Header["X-Amz-Security-Token"] = []string{credentials.SessionToken}
	}
	headerNames, headerLines := getCanonicalHeaders(request)
	requestHash := sha256.Sum256([]byte(
		request.Method + "\n" + request.URL.EscapedPath() + "\n" + request.URL.RawQuery + "\n" + headerLines + "\n" + headerNames + "\n" + bodyHash))
	key := s.getKey(credentials.SecretAccessKey, timestamp[:signatureDateSize])
	signature := computeHMAC(key.key, signatureAlgorithm+"\n"+timestamp+"\n"+key.scope+"\n"+hex.EncodeToString(requestHash[:]))
	request.Header["Authorization"] = []string{signatureAlgorithm + " Credential=" + credentials.AccessKeyID + "/" + key.scope +
		", SignedHeaders=" + headerNames + ", Signature=" + hex.EncodeToString(signature)}
}

// getCanonicalHeaders requires one value per header, without redundant spaces.
func getCanonicalHeaders(request *http.Request) (names, lines string) {
	type header struct{ name, value string }
	headers := append(make([]header, 0, 8), header{"host", request.URL.Host})
	if request.ContentLength > 0 {
		headers = append(headers, header{"content-length", strconv.FormatInt(request.ContentLength, 10)})
	}
	for name, values := range request.Header {
		headers = append(headers, header{strings.ToLower(name), values[0]})
	}
	slices.SortFunc(headers, func(left, right header) int { return strings.Compare(left.name, right.name) })
	nameText, lineText := make([]byte, 0, 128), make([]byte, 0, 256)
	for _, signed := range headers {
		nameText = append(append(nameText, ';'), signed.name...)
		lineText = append(append(append(append(lineText, signed.name...), ':'), signed.value...), '\n')
	}
	return string(nameText[1:]), string(lineText)
}

func (s *signer) getKey(secret, date string) *signingKey {
	if cached := s.key.Load(); cached != nil && cached.secret == secret && cached.date == date {
		return cached
	}
	scope := []string{date, s.region, "s3", "aws4_request"}
	derived := &signingKey{secret: secret, date: date, scope: strings.Join(scope, "/"), key: []byte("AWS4" + secret)}
	for _, part := range scope {
		derived.key = computeHMAC(derived.key, part)
	}
	s.key.Store(derived)
	return derived
}

func computeHMAC(key []byte, text string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(text))
	return hash.Sum(nil)
}
