package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
)

// findVirtualTimeTests returns the names of the functions in the test files of directory
// that start a synctest bubble, themselves or through other functions of those files.
func findVirtualTimeTests(directory string) (map[string]bool, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*_test.go"))
	if err != nil {
		return nil, err
	}
	// users has the functions that mention each name.
	users := map[string][]string{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv == nil {
				for _, name := range listMentionedNames(function) {
					users[name] = append(users[name], function.Name.Name)
				}
			}
		}
	}
	found := map[string]bool{}
	for pending := users["synctest.Test"]; len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !found[name] {
			found[name], pending = true, append(pending, users[name]...)
		}
	}
	return found, nil
}

// listMentionedNames returns the identifiers in root. It returns the field or method F of the identifier X as "X.F".
func listMentionedNames(root ast.Node) (names []string) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Ident:
			names = append(names, node.Name)
		case *ast.SelectorExpr:
			if operand, isName := node.X.(*ast.Ident); isName {
				names = append(names, operand.Name+"."+node.Sel.Name)
			} else {
				names = append(names, listMentionedNames(node.X)...)
			}
			return false
		}
		return true
	})
	return names
}
