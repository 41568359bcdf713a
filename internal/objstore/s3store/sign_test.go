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

func TestSignatureEqualsThatOfSDK(t *testing.T) {
	ctx, signing := t.Context(), &client{region: "eu-west-1", clock: new(objstore.Clock)}
	rapid.Check(t, func(t *rapid.T) {
		drawText := func(choices ...string) string { return rapid.SampledFrom(choices).Draw(t, "choice") }
		keys := aws.Credentials{AccessKeyID: "id", SecretAccessKey: drawText("old", "new"), SessionToken: drawText("", "token/+=")}
		signing.credentials = credentials.StaticCredentialsProvider{Value: keys}
		signing.bucketURL = url.URL{Scheme: drawText("http", "https"), Host: drawText("s3.test", "s3.test:80", "s3.test:443", "[::1]:9000"), Path: drawText("", "/bucket")}
		unsigned := request{
			method: drawText(http.MethodGet, http.MethodPut), key: rapid.String().Draw(t, "key"), body: objstore.NewBody([]byte(drawText("", "body"))),
			query:  url.Values{drawText("prefix", "uploads"): {rapid.String().Draw(t, "query")}, "list-type": {"2"}},
			header: http.Header{drawText("Range", "If-None-Match", "Content-Md5"): {drawText("*", " a   b ")}},
		}
		signed, err := signing.buildSignedRequest(ctx, unsigned)
		require.NoError(t, err)
		now, bodyHash := time.Unix(rapid.Int64Range(0, 200_000).Draw(t, "time"), 0), signed.Header.Get("X-Amz-Content-Sha256")
		signed.Header.Del("Authorization")
		expected := signed.Clone(ctx)
		signing.signer.signRequest(signed, keys, signing.region, bodyHash, now)
		reference := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
		require.NoError(t, reference.SignHTTP(ctx, keys, expected, bodyHash, "s3", signing.region, now))
		require.Equal(t, expected.Header, signed.Header)
		require.Equal(t, expected.URL.RequestURI(), signed.URL.RequestURI())
	})
}
