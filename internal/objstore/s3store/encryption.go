package s3store

import (
	"fmt"
	"net/http"
	"strings"
	"unicode"
)

// buildEncryptionHeader takes Options.Encryption and Options.KMSKeyID. The result belongs in each PUT
// of an object and in the start of a multipart upload. S3 refuses it in the upload of a part.
func buildEncryptionHeader(encryption, kmsKeyID string) (http.Header, error) {
	const algorithmHeader, keyHeader = "X-Amz-Server-Side-Encryption", "X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"
	mode, kmsKeyID := strings.ToLower(strings.TrimSpace(encryption)), strings.TrimSpace(kmsKeyID)
	switch isKMS := mode == "sse-kms" || mode == "aws:kms"; {
	case strings.ContainsFunc(kmsKeyID, unicode.IsControl):
		return nil, fmt.Errorf("the KMS key ID %q contains a control character", kmsKeyID)
	case kmsKeyID != "" && (isKMS || mode == ""):
		return http.Header{algorithmHeader: {"aws:kms"}, keyHeader: {kmsKeyID}}, nil
	case kmsKeyID != "":
		return nil, fmt.Errorf("a KMS key ID needs the encryption sse-kms, not %q", encryption)
	case isKMS:
		return http.Header{algorithmHeader: {"aws:kms"}}, nil
	case mode == "sse-s3" || mode == "aes256":
		return http.Header{algorithmHeader: {"AES256"}}, nil
	case mode == "":
		return http.Header{}, nil
	default:
		return nil, fmt.Errorf("unknown S3 encryption %q, expected sse-s3 or sse-kms", encryption)
	}
}
