package writes_test

import (
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

var (
	// recordTypePattern includes the API messages that hold a part of a record's state.
	recordTypePattern = regexp.MustCompile(`^drainless/(internal/controller/record\.\w+|api/v1\.(Migration|Drain|WaveHost))$`)
	// editablePattern matches the functions whose result is in the current write group, or is not stored yet.
	editablePattern = regexp.MustCompile(`(?i)^(edit|new|build|clone|convert|place)`)
)

const (
	fillsNewRecord  = "its caller creates or edits the record"
	loadsAgentless  = "an agentless host has no record of its own"
	takesAddress    = "it takes a field's address, for writes.Set or to read it"
	isReportedAgain = "the field is among coretest's exceptions"
)

// unsavedFunctions change a record without writes.Edit or writes.Set. Each value is the reason.
var unsavedFunctions = map[string]string{
	"segments.PlaceSegments":    fillsNewRecord,
	"segments.setConfiguration": fillsNewRecord,
	"segments.chooseLayout":     fillsNewRecord,
	"segments.RestoreSegments":  fillsNewRecord,
	"segments.addSharedSegment": fillsNewRecord,
	"machine.applyDeclaration":  fillsNewRecord,
	"machine.addPermit":         fillsNewRecord,
	"machine.encodeState":       fillsNewRecord,
	"wave.addSampleVMs":         fillsNewRecord,
	"core.acquireDisks":         fillsNewRecord,
	"core.startAttempt":         fillsNewRecord,
	"core.createAttempt":        fillsNewRecord,
	"core.applyMaxPause":        fillsNewRecord,
	"machine.copyNodeState":     loadsAgentless,
	"machine.loadMember":        loadsAgentless,
	"machine.loadPermit":        loadsAgentless,
	"machine.JoinWave":          loadsAgentless,
	"wave.Load":                 loadsAgentless,
	"machine.addHost":           takesAddress,
	"machine.getStoreNode":      takesAddress,
	"machine.getControllerNode": takesAddress,
	"core.UpdateVM":             takesAddress,
	"segments.HandleHeartbeat":  isReportedAgain,
	"wave.OnAttemptOpened":      isReportedAgain,
	"core.advanceAttempt":       isReportedAgain,
	"core.advanceSource":        isReportedAgain,
	"core.ReleaseBarrier":       isReportedAgain,
	"machine.EditMaintenance":   "it returns the edited record",
	"core.reconcileUnknownVM":   "a placeholder has no record",
	"snapshots.shareFields":     "the values stay equal",
}

var loadCoreOnce = sync.OnceValues(func() ([]*packages.Package, error) {
	return packages.Load(&packages.Config{Mode: packages.LoadSyntax}, "drainless/internal/controller/core/...")
})

func loadCore(t *testing.T) []*packages.Package {
	loaded, err := loadCoreOnce()
	require.NoError(t, err)
	require.Zero(t, packages.PrintErrors(loaded))
	return loaded
}

func TestOnePackageWritesEachRecordFieldAndSavesIt(t *testing.T) {
	writers, usedExceptions := map[string][]string{}, map[string]bool{}
	for _, p := range loadCore(t) {
		for _, function := range listFunctions(p) {
			name := p.Name + "." + function.Name.Name
			function.visitTargets(func(target ast.Expr, isSet bool) {
				field, source := function.findRecordField(target), function.findSource(target)
				if field == "" || source == sourceNew {
					return
				}
				if !slices.Contains(writers[field], p.Name) {
					writers[field] = append(writers[field], p.Name)
				}
				if !isSet && source == sourceStored {
					if usedExceptions[name] = true; unsavedFunctions[name] == "" {
						t.Errorf("%s: %s changes %s without writes.Edit or writes.Set", p.Fset.Position(target.Pos()), name, types.ExprString(target))
					}
				}
			})
		}
	}
	require.NotEmpty(t, writers["Vm.Owner"])
	for field, names := range writers {
		if len(names) > 1 {
			t.Errorf("%s is written by the packages %v, expected one", field, names)
		}
	}
	for name := range unsavedFunctions {
		assert.True(t, usedExceptions[name], "the exception for %s is obsolete", name)
	}
}

type function struct {
	*ast.FuncDecl
	info *types.Info
}

// listFunctions omits upgrade.go, which converts records before the term starts.
func listFunctions(p *packages.Package) (functions []function) {
	for _, file := range p.Syntax {
		if p.Name == "coretest" || filepath.Base(p.Fset.Position(file.Pos()).Filename) == "upgrade.go" {
			continue
		}
		for _, declaration := range file.Decls {
			if declaration, ok := declaration.(*ast.FuncDecl); ok {
				functions = append(functions, function{declaration, p.TypesInfo})
			}
		}
	}
	return functions
}

// visitTargets visits each expression that f assigns, or whose address it takes. isSet is true for the field of writes.Set.
func (f function) visitTargets(visit func(target ast.Expr, isSet bool)) {
	var setArgument ast.Expr
	for node := range ast.Preorder(f.FuncDecl) {
		switch node := node.(type) {
		case *ast.AssignStmt:
			for _, target := range node.Lhs {
				visit(target, false)
			}
		case *ast.IncDecStmt:
			visit(node.X, false)
		case *ast.UnaryExpr:
			if node.Op == token.AND {
				visit(node.X, node == setArgument)
			}
		case *ast.CallExpr:
			switch types.ExprString(node.Fun) {
			case "writes.Set":
				setArgument = node.Args[2]
			case "delete", "clear", "maps.Copy":
				visit(node.Args[0], false)
			}
		}
	}
}

// findRecordField returns the innermost record field in target, such as "Vm.Owner", or "".
func (f function) findRecordField(target ast.Expr) string {
	switch target := target.(type) {
	case *ast.IndexExpr:
		return f.findRecordField(target.X)
	case *ast.StarExpr:
		return f.findRecordField(target.X)
	case *ast.SelectorExpr:
		selection := f.info.Selections[target]
		if selection == nil {
			return ""
		}
		owner, path := dereference(selection.Recv()), selection.Index()
		for _, index := range path[:len(path)-1] {
			owner = dereference(owner.Underlying().(*types.Struct).Field(index).Type())
		}
		if recordTypePattern.MatchString(owner.String()) {
			return owner.(*types.Named).Obj().Name() + "." + target.Sel.Name
		}
		return f.findRecordField(target.X)
	}
	return ""
}

func dereference(t types.Type) types.Type {
	if pointer, ok := t.(*types.Pointer); ok {
		return pointer.Elem()
	}
	return t
}

// source is where a message comes from. A higher value needs more care.
type source uint8

const (
	sourceNew source = iota
	sourceEdited
	sourceStored
)

func (f function) findSource(expression ast.Expr) source {
	switch expression := expression.(type) {
	case *ast.SelectorExpr:
		return f.findSource(expression.X)
	case *ast.IndexExpr:
		return f.findSource(expression.X)
	case *ast.UnaryExpr:
		return f.findSource(expression.X)
	case *ast.CompositeLit:
		return sourceNew
	case *ast.Ident:
		return f.findVariableSource(expression)
	case *ast.CallExpr:
		if callee := typeutil.Callee(f.info, expression); callee != nil {
			switch editablePattern.FindString(callee.Name()) {
			case "":
			case "edit", "Edit":
				return sourceEdited
			default:
				return sourceNew
			}
		}
	}
	return sourceStored
}

// findVariableSource returns the highest source of the assignments that precede use.
func (f function) findVariableSource(use *ast.Ident) source {
	var sources []source
	for node := range ast.Preorder(f.FuncDecl) {
		assignment, ok := node.(*ast.AssignStmt)
		if !ok || assignment.End() > use.Pos() {
			continue
		}
		for index, target := range assignment.Lhs {
			if name, ok := target.(*ast.Ident); ok && f.info.ObjectOf(name) == f.info.ObjectOf(use) {
				sources = append(sources, f.findSource(assignment.Rhs[min(index, len(assignment.Rhs)-1)]))
			}
		}
	}
	if len(sources) == 0 {
		return sourceStored
	}
	return slices.Max(sources)
}
