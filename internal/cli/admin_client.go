package cli

import (
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/epochlog/epochlog/internal/admin"
)

// runWithAdminClient adapts a command that administers the cluster of --context.
func runWithAdminClient(run func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		clientContext, err := loadContext(command)
		if err != nil {
			return err
		}
		client, err := admin.NewClient(clientContext)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}
}

// isTerminal reports whether a standard stream is attached to a terminal.
func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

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
