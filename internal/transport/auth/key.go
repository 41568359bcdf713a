package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/veltrane/packlog/internal/process/textfile"
)

const (
	privateKeyBlockType = "PRIVATE KEY"
	publicKeyBlockType  = "PUBLIC KEY"
)

// GenerateKeyFiles creates an Ed25519 key pair and writes it as two PEM files
// (PKCS #8 and PKIX). It fails if either file exists.
func GenerateKeyFiles(signingKeyPath, verificationKeyPath string) (ed25519.PrivateKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	privateBytes, privateErr := x509.MarshalPKCS8PrivateKey(privateKey)
	publicBytes, publicErr := x509.MarshalPKIXPublicKey(publicKey)
	if err := errors.Join(privateErr, publicErr); err != nil {
		return nil, err
	}
	if err := createPEMFile(signingKeyPath, 0o600, privateKeyBlockType, privateBytes); err != nil {
		return nil, err
	}
	if err := createPEMFile(verificationKeyPath, 0o644, publicKeyBlockType, publicBytes); err != nil {
		return nil, errors.Join(err, os.Remove(signingKeyPath))
	}
	return privateKey, nil
}

func createPEMFile(path string, mode fs.FileMode, blockType string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: data}), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// LoadSigningKey reads the Ed25519 private key in the PEM file at path.
func LoadSigningKey(path string) (ed25519.PrivateKey, error) {
	keys, err := loadKeys[ed25519.PrivateKey](path, privateKeyBlockType, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("load signing key: %w", err)
	}
	if len(keys) > 1 {
		return nil, fmt.Errorf("load signing key: %s holds %d keys, expected 1", path, len(keys))
	}
	return keys[0], nil
}

// LoadVerificationKeys reads every Ed25519 public key in the PEM files at paths.
func LoadVerificationKeys(paths ...string) ([]ed25519.PublicKey, error) {
	var allKeys []ed25519.PublicKey
	for _, path := range paths {
		keys, err := loadKeys[ed25519.PublicKey](path, publicKeyBlockType, x509.ParsePKIXPublicKey)
		if err != nil {
			return nil, fmt.Errorf("load verification key: %w", err)
		}
		allKeys = append(allKeys, keys...)
	}
	return allKeys, nil
}

// loadKeys returns the keys of the file at path, of which there is at least one.
func loadKeys[Key any](path, blockType string, parse func([]byte) (any, error)) ([]Key, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var keys []Key
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			return nil, fmt.Errorf("%s holds a PEM block of type %q, expected %q", path, block.Type, blockType)
		}
		parsed, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		key, isEd25519 := parsed.(Key)
		if !isEd25519 {
			return nil, fmt.Errorf("%s holds a key of type %T, expected Ed25519", path, parsed)
		}
		keys = append(keys, key)
	}
	// pem.Decode skips a malformed block, which would silently drop a key.
	if len(keys) == 0 || len(keys) != bytes.Count(text, []byte("-----BEGIN ")) {
		return nil, fmt.Errorf("%s: missing or malformed PEM block %q; 'packlog key generate' creates a key pair", path, blockType)
	}
	return keys, nil
}
