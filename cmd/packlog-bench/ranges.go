package main

import (
	"fmt"
	"reflect"

	"github.com/alecthomas/kong"
)

// checkRanges refuses a negative number in any flag, and zero in a flag with the tag "positive".
func checkRanges(flags []*kong.Flag) error {
	for _, flag := range flags {
		if err := checkRange(flag, flag.Target); err != nil {
			return err
		}
	}
	return nil
}

func checkRange(flag *kong.Flag, value reflect.Value) error {
	switch {
	case value.Kind() == reflect.Slice:
		for _, element := range value.Seq2() {
			if err := checkRange(flag, element); err != nil {
				return err
			}
		}
	case value.CanInt() && value.Int() < 0, value.CanFloat() && value.Float() < 0:
		return fmt.Errorf("--%s is %v, but must not be negative", flag.Name, value)
	case value.IsZero() && flag.Tag.Has("positive"):
		return fmt.Errorf("--%s must be greater than 0", flag.Name)
	}
	return nil
}
