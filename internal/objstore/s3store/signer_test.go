package s3store

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltrane/packlog/internal/objstore"
)

func TestSignatureEqualsThatOfTheSDK(t *testing.T) {
	store, err := newClient(t.Context(), getTestOptions("http://store.invalid:9000/base path"))
	require.NoError(t, err)
	reference := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	rapid.Check(t, func(t *rapid.T) {
		keyID := rapid.StringMatching(`[ab]`).Draw(t, "key ID")
		secrets := aws.Credentials{AccessKeyID: keyID, SecretAccessKey: "secret " + keyID, SessionToken: rapid.StringMatching(`[a-z/+=]{0,2}`).Draw(t, "token")}
		store.credentials = credentials.StaticCredentialsProvider{Value: secrets}
		signed, err := store.buildSignedRequest(t.Context(), request{
			method: http.MethodPut, key: rapid.String().Draw(t, "key"),
			query:  url.Values{"prefix": {rapid.String().Draw(t, "prefix")}, "list-type": {"2"}, "uploads": {""}},
			header: rapid.SampledFrom([]http.Header{nil, {"Range": {"bytes=-9"}, "If-None-Match": {"*"}}}).Draw(t, "header"),
			body:   objstore.NewBody(rapid.SliceOf(rapid.Byte()).Draw(t, "body")),
		})
		require.NoError(t, err)
		signedAt, err := time.Parse(signatureTimeLayout, signed.Header.Get("X-Amz-Date"))
		require.NoError(t, err)

		expected := signed.Clone(t.Context())
		require.NoError(t, reference.SignHTTP(t.Context(), secrets, expected, signed.Header.Get("X-Amz-Content-Sha256"), "s3", "test", signedAt))
		require.Equal(t, expected.Header, signed.Header)
		require.Equal(t, expected.URL.String(), signed.URL.String())
	})
}
