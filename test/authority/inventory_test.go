// Package authority_test sends every message of the protocol, with certificates that
// may not send it, to a cluster of real processes that the test starts.
package authority_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const repositoryRoot = "../.."

func TestMain(m *testing.M) { clustertest.Main(m) }

// listDeclaredNames returns, from the source of a package, the fields of the struct
// typeName, or the constants in the blocks that declare constants of that type.
func listDeclaredNames(t *testing.T, directory, typeName string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(repositoryRoot, directory, "*.go"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		isInBlock := false
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.FuncDecl:
				return false
			case *ast.GenDecl:
				isInBlock = false
			case *ast.ValueSpec:
				declared, _ := node.Type.(*ast.Ident)
				if isInBlock = isInBlock || declared != nil && declared.Name == typeName; isInBlock && strings.HasPrefix(node.Names[0].Name, typeName) {
					names = append(names, strings.TrimPrefix(node.Names[0].Name, typeName))
				}
			case *ast.TypeSpec:
				if fields, isStruct := node.Type.(*ast.StructType); isStruct && node.Name.Name == typeName {
					for _, field := range fields.Fields.List {
						names = append(names, field.Names[0].Name)
					}
				}
			}
			return true
		})
	}
	return slices.Sorted(slices.Values(names))
}

// A new message needs a decision on who may send it. test/httpapi does the same for routes.
func TestEveryMessageHasASampleAndARow(t *testing.T) {
	manual, err := os.ReadFile(filepath.Join(repositoryRoot, "docs/operating/security.md"))
	require.NoError(t, err)
	forger := &forger{current: &topology.View{Configuration: topology.Configuration{CommitSet: []topology.Process{{}}}}}
	for _, group := range []struct {
		directory, typeName string
		sampled             []string
	}{
		{"internal/protocol/wire", "Type", slices.Sorted(maps.Keys(forger.listFrames()))},
		{"internal/protocol/wire", "Control", slices.Sorted(maps.Keys(forger.listControls()))},
		{"internal/witness", "message", slices.Sorted(maps.Keys(forger.listWitnessMessages()))},
	} {
		declared := listDeclaredNames(t, group.directory, group.typeName)
		if !slices.Equal(declared, group.sampled) {
			t.Errorf("%s of %s declares %q, but messages_test.go has samples of %q", group.typeName, group.directory, declared, group.sampled)
		}
		for _, name := range declared {
			if !strings.Contains(string(manual), "`"+name+"`") {
				t.Errorf("docs/operating/security.md does not say who may send `%s`", name)
			}
		}
	}
}
