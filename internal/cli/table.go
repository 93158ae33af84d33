package cli

import (
	"io"
	"strings"
	"text/tabwriter"
	"unicode"
)

// writeTable aligns rows, of which the first is the heading.
func writeTable(output io.Writer, rows [][]string) {
	var aligned strings.Builder
	table := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for _, cell := range row {
			_, _ = io.WriteString(table, sanitizeText(cell)+"\t")
		}
		_, _ = io.WriteString(table, "\n")
	}
	_ = table.Flush() // A strings.Builder does not fail.
	for line := range strings.Lines(aligned.String()) {
		_, _ = io.WriteString(output, strings.TrimRight(line, " \n")+"\n")
	}
}

// sanitizeText keeps text that another operator wrote, such as a reason, from
// forging rows or sending escape sequences to the terminal.
func sanitizeText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsGraphic(character) {
			return character
		}
		return ' '
	}, strings.ToValidUTF8(text, " "))
}

// formatOptional formats a number that is nil if unknown.
func formatOptional[T any](value *T, format func(T) string) string {
	if value == nil {
		return "?"
	}
	return format(*value)
}
