package auth

// VerifyToken bypasses the cache.
func (a *Authenticator) VerifyToken(token string) (*Grant, error) {
	return a.verifyToken(token, a.keys.Load())
}
