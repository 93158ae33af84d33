package datadir

import (
	"strings"
)

// ShellQuote returns word as one literal word of a POSIX shell.
func ShellQuote(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }
