package auth

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
)

// An instance has no private key, so it signs with the signature of a client's token. An Ed25519 signature (R, S) of M
// under the key A satisfies S·B = R + SHA-512(R, A, M)·A. So S is a private key whose public key follows from R, A and M,
// and a signature by S proves possession of the token without revealing it. This is Galindo and Garcia's identity-based signature.

const (
	pointSize = 32
	// delegatedSignatureSize is the size of R of the token's signature, followed by an Ed25519 signature by its S.
	delegatedSignatureSize = pointSize + ed25519.SignatureSize
)

// signDelegated signs message with tokenSignature, which must have been verified.
func signDelegated(tokenSignature, message []byte) ([]byte, error) {
	privateKey, err := edwards25519.NewScalar().SetCanonicalBytes(tokenSignature[pointSize:])
	if err != nil {
		return nil, err
	}
	// The steps of RFC 8032, section 5.1.6. crypto/ed25519 signs only with a seed, not with a scalar.
	nonce := hashToScalar([]byte("packlog delegation nonce"), tokenSignature, message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	challenge := hashToScalar(commitment, new(edwards25519.Point).ScalarBaseMult(privateKey).Bytes(), message)
	return slices.Concat(tokenSignature[:pointSize], commitment, challenge.MultiplyAdd(challenge, privateKey, nonce).Bytes()), nil
}

// verifyDelegated reports whether signature is a result of signDelegated for message and issuerKey's signature of signedToken.
func verifyDelegated(issuerKey ed25519.PublicKey, signedToken, message, signature []byte) bool {
	if len(signature) != delegatedSignatureSize {
		return false
	}
	issuer, issuerErr := new(edwards25519.Point).SetBytes(issuerKey)
	commitment, commitmentErr := new(edwards25519.Point).SetBytes(signature[:pointSize])
	if issuerErr != nil || commitmentErr != nil {
		return false
	}
	publicKey := new(edwards25519.Point).ScalarMult(hashToScalar(signature[:pointSize], issuerKey, signedToken), issuer)
	return ed25519.Verify(publicKey.Add(publicKey, commitment).Bytes(), message, signature[pointSize:])
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(digest[:]) // It fails only for another length.
	return scalar
}
