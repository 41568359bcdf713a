package repository

import (
	"errors"

	"github.com/veltrane/packlog/internal/repository/odb"
	"github.com/veltrane/packlog/internal/repository/repostate"
)

// DamageMessage is what a client is told of an error for which IsDamaged holds.
const DamageMessage = "stored data is damaged; an operator must run 'packlog verify'"

// IsDamaged reports whether err is due to lost or corrupted stored data, which no retry overcomes.
func IsDamaged(err error) bool {
	return errors.Is(err, repostate.ErrDamaged) || errors.Is(err, odb.ErrDamaged)
}
