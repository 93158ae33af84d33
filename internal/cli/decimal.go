package cli

import (
	"errors"
	"math/big"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var integerTypePattern = regexp.MustCompile(`^u?int\d*$`)

// decimalValue is an integer flag in base 10. By itself, pflag takes a zero-padded offset for octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(text, 10)
	if !isValid {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// useDecimalFlags makes each integer flag of command and its subcommands a decimalValue.
func useDecimalFlags(command *cobra.Command) {
	for _, child := range command.Commands() {
		useDecimalFlags(child)
	}
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerTypePattern.MatchString(flag.Value.Type()) {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
}
