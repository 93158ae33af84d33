package cli

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

const (
	referencePath    = "../../docs/reference/commands.md"
	referenceCommand = "go test ./internal/cli -run TestCommandReference -update-reference"
)

var updateReference = flag.Bool("update-reference", false, "rewrite docs/reference/commands.md")

func TestCommandReferenceIsCurrent(t *testing.T) {
	expected := formatReference(NewRootCommand())
	if *updateReference {
		if err := os.WriteFile(referencePath, []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(referencePath); err != nil || string(actual) != expected {
		t.Errorf("docs/reference/commands.md does not match the help texts (error: %v); run: %s", err, referenceCommand)
	}
}

func formatReference(root *cobra.Command) string {
	var index, sections strings.Builder
	for _, group := range root.Groups() {
		fmt.Fprintf(&index, "\n| %s | |\n|---|---|\n", strings.TrimSuffix(group.Title, ":"))
		for _, command := range root.Commands() {
			if command.GroupID == group.ID {
				writeReferenceEntries(&index, &sections, command)
			}
		}
	}
	return fmt.Sprintf(`# Commands

<!-- Generated from the help texts by: %s -->

Data goes to stdout and progress to stderr. Commands find the cluster and their certificate in a context
file: `+"`--context`, else `$EPOCHLOG_CONTEXT`, else `.epochlog/context.toml`"+`.

The exit status is 0 for success, 1 for an error, 2 for wrong usage, 3 if the request was refused and had no
effect, and 4 if its outcome is unknown.
%s%s`, referenceCommand, &index, &sections)
}

func writeReferenceEntries(index, sections *strings.Builder, command *cobra.Command) {
	if command.Hidden {
		return
	}
	// A command that only groups others has nothing of its own to describe.
	if !command.HasSubCommands() || command.Long != "" {
		name := strings.TrimPrefix(command.CommandPath(), "epochlog ")
		fmt.Fprintf(index, "| [`%s`](#%s) | %s |\n", name, strings.ReplaceAll(name, " ", "-"), command.Short)
		fmt.Fprintf(sections, "\n## %s\n\n%s.\n\n```text\n%s\n", name, command.Short, command.UseLine())
		for _, part := range []string{command.Long, command.LocalFlags().FlagUsages()} {
			if part != "" {
				fmt.Fprintf(sections, "\n%s\n", strings.TrimRight(part, "\n"))
			}
		}
		if command.Example != "" {
			fmt.Fprintf(sections, "\nExample:\n%s\n", command.Example)
		}
		sections.WriteString("```\n")
	}
	for _, child := range command.Commands() {
		writeReferenceEntries(index, sections, child)
	}
}
