package setup

import (
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

var (
	plainStandbyNamePattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	plainShellWordPattern   = regexp.MustCompile(`^[\w/.,:=-]+$`)
)

func quoteIdentifier(name string) string { return pgx.Identifier{name}.Sanitize() }

// quoteLiteral does not depend on standard_conforming_strings.
func quoteLiteral(text string) string {
	quoted := "'" + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(text) + "'"
	if strings.Contains(text, `\`) {
		return "E" + quoted
	}
	return quoted
}

func quoteStandbyName(name string) string {
	if plainStandbyNamePattern.MatchString(name) && name != "any" && name != "first" {
		return name
	}
	return quoteIdentifier(name)
}

func quoteShellWord(word string) string {
	if plainShellWordPattern.MatchString(word) {
		return word
	}
	return datadir.ShellQuote(word)
}

func joinShellWords(words ...string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		quoted[index] = quoteShellWord(word)
	}
	return strings.Join(quoted, " ")
}
