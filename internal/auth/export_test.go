package auth

import "time"

// SetClock replaces the source of the current time.
func (a *Authenticator) SetClock(getTime func() time.Time) { a.getTime = getTime }

// VerifyToken bypasses the cache.
func (a *Authenticator) VerifyToken(token string) (*Grant, error) { return a.verifyToken(token) }
