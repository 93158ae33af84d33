package encodings

import (
	"cmp"
	"errors"
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/tools/go/packages"

	"github.com/epochlog/epochlog/internal/protocol/version"
)

const internalPrefix = "github.com/epochlog/epochlog/internal/"

var (
	// exemptPackagePattern matches the packages whose encodings only people and users' programs read, or that belong to PostgreSQL.
	exemptPackagePattern = regexp.MustCompile(
		`^(cli|config|lab|operations|node/(httpapi|metrics)|` +
			`postgres/(basebackup|commitcheck|datadir|dsn|fence|pgserver|walsender))(/|$)`)
	// formatConstantPattern matches the names of the untyped constants that are part of a format.
	formatConstantPattern = regexp.MustCompile(`([vV]ersion|Format|[mM]agic|Name|Key|Prefix|Suffix)$`)
	// binaryEnumerations are the types of the constants that only binary encodings have.
	binaryEnumerations = []string{"protocol/wire.Type", "protocol/wire.Code", "protocol/record.Kind", "postgres/logview.kind"}
)

// declarations is what the source says about the encodings. It is found by construction, so no list can lack a new one.
type declarations struct {
	// entries has each JSON field with its type, and each constant that is encoded with its value.
	entries entrySet
	// binaryTypes names the types of wire and record that append a binary form of themselves.
	binaryTypes  []string
	visitedTypes map[string]bool
}

var loadDeclarations = sync.OnceValues(func() (*declarations, error) {
	configuration := &packages.Config{Mode: packages.NeedName | packages.NeedTypes | packages.NeedSyntax | packages.NeedTypesInfo}
	if version.GateRehearsalAck.IsReadable() {
		configuration.BuildFlags = []string{"-tags=nextversion"}
	}
	loaded, err := packages.Load(configuration, internalPrefix+"...")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		return nil, errors.Join(errors.New("load the packages"), err)
	}
	found := &declarations{entries: entrySet{}, visitedTypes: map[string]bool{}}
	loaded = slices.DeleteFunc(loaded, func(p *packages.Package) bool { return exemptPackagePattern.MatchString(formatPackage(p.Types)) })
	for _, source := range loaded {
		found.addStructs(source)
		found.addBinaryTypes(source)
	}
	for _, source := range loaded {
		found.addConstants(source.Types)
	}
	return found, nil
})

func formatPackage(p *types.Package) string { return strings.TrimPrefix(p.Path(), internalPrefix) }

func formatType(t types.Type) string { return types.TypeString(t, formatPackage) }

func hasJSONTag(fields *types.Struct) bool {
	for index := range fields.NumFields() {
		if reflect.StructTag(fields.Tag(index)).Get("json") != "" {
			return true
		}
	}
	return false
}

// addStructs adds each struct with a JSON tag. One that is declared inside a function takes that function's name.
func (d *declarations) addStructs(source *packages.Package) {
	for _, name := range source.Types.Scope().Names() {
		declared, isType := source.Types.Scope().Lookup(name).(*types.TypeName)
		if !isType {
			continue
		}
		if fields, isStruct := declared.Type().Underlying().(*types.Struct); isStruct && hasJSONTag(fields) {
			d.describeType(declared.Type(), "")
		}
	}
	for function := range iterateFunctions(source) {
		for node := range ast.Preorder(function) {
			literal, isStruct := node.(*ast.StructType)
			if isStruct && hasJSONTag(source.TypesInfo.TypeOf(literal).(*types.Struct)) {
				d.describeType(source.TypesInfo.TypeOf(literal), formatPackage(source.Types)+"."+function.Name.Name+"()")
			}
		}
	}
}

func iterateFunctions(source *packages.Package) func(func(*ast.FuncDecl) bool) {
	return func(yield func(*ast.FuncDecl) bool) {
		for _, file := range source.Syntax {
			for _, declaration := range file.Decls {
				if function, isFunction := declaration.(*ast.FuncDecl); isFunction && !yield(function) {
					return
				}
			}
		}
	}
}

// describeType returns the JSON form of t, and adds the fields of the structs that it contains. An unnamed one is called owner.
func (d *declarations) describeType(t types.Type, owner string) string {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		return d.describeNamedType(t)
	case *types.Struct:
		d.addFields(t, owner)
		return "object"
	case *types.Pointer:
		return "*" + d.describeType(t.Elem(), owner)
	case *types.Slice:
		return "[]" + d.describeType(t.Elem(), owner)
	case *types.Array:
		return fmt.Sprintf("[%d]%s", t.Len(), d.describeType(t.Elem(), owner))
	case *types.Map:
		return fmt.Sprintf("map[%s]%s", d.describeType(t.Key(), owner), d.describeType(t.Elem(), owner))
	default:
		return formatType(t)
	}
}

func (d *declarations) describeNamedType(t *types.Named) string {
	name := formatType(t)
	if !strings.HasPrefix(t.Obj().Pkg().Path(), internalPrefix) {
		return name
	}
	description := name
	if fields, isStruct := t.Underlying().(*types.Struct); !isStruct {
		d.visitedTypes[name], description = true, d.describeType(t.Underlying(), name)
	} else if !d.visitedTypes[name] {
		d.visitedTypes[name] = true
		d.addFields(fields, name)
	}
	for _, method := range []string{"MarshalJSON", "MarshalText"} {
		if types.NewMethodSet(types.NewPointer(t)).Lookup(nil, method) != nil {
			return description + "/" + method
		}
	}
	return description
}

func (d *declarations) addFields(fields *types.Struct, owner string) {
	for index := range fields.NumFields() {
		field, tag := fields.Field(index), reflect.StructTag(fields.Tag(index)).Get("json")
		name, options, _ := strings.Cut(tag, ",")
		key := owner + "." + cmp.Or(name, field.Name())
		switch {
		case field.Embedded() && name == "":
			d.describeType(field.Type(), key)
			d.entries[key] = "embedded"
		case field.Exported() && tag != "-":
			d.entries[key] = strings.TrimSpace("field " + d.describeType(field.Type(), key) + " " + options)
		}
	}
}

// addConstants adds the values of each enumeration that is encoded, and the names and versions of formats.
func (d *declarations) addConstants(source *types.Package) {
	if formatPackage(source) == "protocol/version" {
		return
	}
	for _, name := range source.Scope().Names() {
		declared, isConstant := source.Scope().Lookup(name).(*types.Const)
		if !isConstant {
			continue
		}
		named, isNamed := declared.Type().(*types.Named)
		isEnumeration := isNamed && named.Obj().Pkg() == source &&
			(d.visitedTypes[formatType(named)] || slices.Contains(binaryEnumerations, formatType(named)))
		isFormat := !isNamed && formatConstantPattern.MatchString(name) &&
			(declared.Val().Kind() == constant.String || strings.HasSuffix(strings.ToLower(name), "version"))
		// The Value of a topology.Change is a plain string.
		isChangeValue := formatPackage(source) == "protocol/topology" && declared.Exported() && declared.Val().Kind() == constant.String
		if isEnumeration || isFormat || isChangeValue {
			d.entries[formatPackage(source)+"."+name] = "constant " + declared.Val().ExactString()
		}
	}
}

func (d *declarations) addBinaryTypes(source *packages.Package) {
	if name := formatPackage(source.Types); name != "protocol/wire" && name != "protocol/record" {
		return
	}
	names := map[string]bool{}
	for function := range iterateFunctions(source) {
		if function.Recv == nil || !strings.HasPrefix(function.Name.Name, "Append") {
			continue
		}
		name, isJSON := strings.TrimPrefix(formatType(source.TypesInfo.TypeOf(function.Recv.List[0].Type)), "*"), false
		for node := range ast.Preorder(function) {
			if identifier, isIdentifier := node.(*ast.Ident); isIdentifier && identifier.Name == "appendJSONFrame" {
				isJSON = true
			}
		}
		if !isJSON {
			names[name] = true
		}
	}
	d.binaryTypes = slices.AppendSeq(d.binaryTypes, maps.Keys(names))
}
