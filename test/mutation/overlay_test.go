package mutation

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strings"
)

// selectorVariable is the environment variable that names the active row of a binary with several mutants.
const selectorVariable = "SALVOR_MUTANT"

// selectorFile sorts first in its package, so that its variable is initialized before all others.
const selectorFile = "0_mutant.go"

// branch is the mutated copy of a function, and the statement at the start of the original that calls it if its row is active.
type branch struct {
	file, packageName   string
	offset              int
	statement, function string
}

// parsedFile is a Go file with its syntax tree.
type parsedFile struct {
	*ast.File
	positions *token.FileSet
	content   string
}

func parseFile(file, content string) (parsedFile, error) {
	positions := token.NewFileSet()
	tree, err := parser.ParseFile(positions, file, content, parser.SkipObjectResolution)
	return parsedFile{tree, positions, content}, err
}

func (f parsedFile) getText(node ast.Node) string {
	return f.content[f.positions.Position(node.Pos()).Offset:f.positions.Position(node.End()).Offset]
}

// applyRow returns the content of row's file without the guard.
func (s sourceTree) applyRow(row mutation) string {
	content := s[row.location.file]
	return content[:row.location.start] + row.Replacement + content[row.location.end:]
}

// buildBranches returns a branch for each function that row changes. It returns none if row cannot be selected at
// run time, because it changes a constant, variable, type, import or signature, or a function that calls recover.
func (s sourceTree) buildBranches(row mutation) ([]branch, error) {
	file := row.location.file
	original, err := parseFile(file, s[file])
	if err != nil {
		return nil, err
	}
	mutated, err := parseFile(file, s.applyRow(row))
	if err != nil || len(original.Decls) != len(mutated.Decls) {
		return nil, err
	}
	var branches []branch
	for index, declaration := range original.Decls {
		if original.getText(declaration) == mutated.getText(mutated.Decls[index]) {
			continue
		}
		before, _ := declaration.(*ast.FuncDecl)
		after, _ := mutated.Decls[index].(*ast.FuncDecl)
		// The text of a declaration's Type includes its receiver and name.
		if before == nil || after == nil || original.getText(before.Type) != mutated.getText(after.Type) || callsRecover(after) {
			return nil, nil
		}
		start := original.positions.Position(before.Body.Lbrace + 1)
		function, call := mutated.formatCopy(after, "mutant_"+row.Name+"_"+after.Name.Name)
		// The line directives make the compiler name the row in its errors, and keep the original body's line numbers.
		rowDirective := fmt.Sprintf("/*line %s%s:%d*/", row.Name, rowSuffix, start.Line)
		statement := fmt.Sprintf("%s if selectedMutant == %q { %s }; /*line %s:%d*/", rowDirective, row.Name, call, path.Base(file), start.Line)
		branches = append(branches, branch{file, original.Name.Name, start.Offset, statement, rowDirective + function})
	}
	return branches, nil
}

// callsRecover reports whether function itself calls recover, which would return nil in a nested call.
func callsRecover(function *ast.FuncDecl) (isFound bool) {
	ast.Inspect(function, func(node ast.Node) bool {
		identifier, _ := node.(*ast.Ident)
		isFound = isFound || identifier != nil && identifier.Name == "recover"
		_, isLiteral := node.(*ast.FuncLit)
		return !isLiteral
	})
	return isFound
}

// formatCopy returns function under a new name and without its unnamed parameters, and statements that call it and return.
func (f parsedFile) formatCopy(function *ast.FuncDecl, name string) (declaration, call string) {
	declaration, call = name, name
	if _, receiver := f.formatFields(function.Recv); receiver != "" {
		declaration, call = f.getText(function.Recv)+name, receiver+"."+name
	} else if parameters, arguments := f.formatFields(function.Type.TypeParams); parameters != "" {
		declaration, call = name+"["+parameters+"]", name+"["+arguments+"]"
	}
	parameters, arguments := f.formatFields(function.Type.Params)
	declaration, call = "func "+declaration+"("+parameters+") ", call+"("+arguments+")"
	if results := function.Type.Results; results != nil {
		return declaration + f.getText(results) + f.getText(function.Body), "return " + call
	}
	return declaration + f.getText(function.Body), call + "; return"
}

// formatFields returns the named fields as a parameter list and as an argument list.
func (f parsedFile) formatFields(fields *ast.FieldList) (string, string) {
	var parameters, arguments []string
	for _, field := range cmp.Or(fields, &ast.FieldList{}).List {
		suffix := ""
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			suffix = "..."
		}
		for _, name := range field.Names {
			if name.Name != "_" {
				parameters, arguments = append(parameters, name.Name+" "+f.getText(field.Type)), append(arguments, name.Name+suffix)
			}
		}
	}
	return strings.Join(parameters, ", "), strings.Join(arguments, ", ")
}

// insertBranches returns the files that branches change or add.
func (s sourceTree) insertBranches(branches []branch) sourceTree {
	overlay := sourceTree{}
	// An insertion moves only the text after it.
	slices.SortStableFunc(branches, func(a, b branch) int { return b.offset - a.offset })
	for _, inserted := range branches {
		content := cmp.Or(overlay[inserted.file], s[inserted.file])
		overlay[inserted.file] = content[:inserted.offset] + inserted.statement + content[inserted.offset:] + inserted.function + "\n"
		overlay[path.Join(path.Dir(inserted.file), selectorFile)] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar selectedMutant = os.Getenv(%q)\n", inserted.packageName, selectorVariable)
	}
	return overlay
}
