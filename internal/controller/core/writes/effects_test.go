package writes_test

import (
	"go/types"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/callgraph"
	"golang.org/x/tools/go/callgraph/vta"
	"golang.org/x/tools/go/ssa"
	"golang.org/x/tools/go/ssa/ssautil"
)

var (
	// queryPattern matches the names of predicates and views, and getOrAdd, which is neither.
	queryPattern = regexp.MustCompile(`^(?i:is|has|can|may|should|needs|get|find|list|describe|explain|decide)[A-Z]|^(?i:build)\w*View$`)
	// effectPattern matches the functions that write a record, send a command, queue an object or set an alarm.
	effectPattern = regexp.MustCompile(`core/writes\.Group\)\.(Create|Delete|SendTo\w+|Flush)$|core/workqueue\.\w+\[.*\]\)\.Push|core/timers\..*\)\.(Schedule|Set)\w*(\[.*)?$`)
)

func TestPredicatesAndViewsHaveNoEffects(t *testing.T) {
	program, _ := ssautil.Packages(loadCore(t), ssa.InstantiateGenerics)
	program.Build()
	graph := vta.CallGraph(ssautil.AllFunctions(program), nil)

	// callees has, for each function with an effect, the next function on a shortest path to it.
	callees := map[*callgraph.Node]*callgraph.Node{}
	var pending []*callgraph.Node
	for function, node := range graph.Nodes {
		if effectPattern.MatchString(function.String()) {
			callees[node], pending = nil, append(pending, node)
		}
	}
	var names []string
	for index := 0; index < len(pending); index++ {
		node := pending[index]
		names = append(names, node.Func.Name())
		if isQuery(node.Func) {
			var path []string
			for next := node; next != nil; next = callees[next] {
				path = append(path, next.Func.Name())
			}
			t.Errorf("%s has an effect: %s", program.Fset.Position(node.Func.Pos()), strings.Join(path, " calls "))
			continue
		}
		for _, caller := range listCallers(graph, node) {
			if _, isKnown := callees[caller]; !isKnown && !isTestSupport(caller.Func.Object()) {
				callees[caller], pending = node, append(pending, caller)
			}
		}
	}
	require.True(t, slices.Contains(names, "reconcileVM"), "the call graph must reach the core")
}

// listCallers attributes the body of a range loop to its function, not to the iterator that other loops share.
func listCallers(graph *callgraph.Graph, node *callgraph.Node) (callers []*callgraph.Node) {
	if node.Func.Synthetic == "range-over-func yield" {
		return []*callgraph.Node{graph.Nodes[node.Func.Parent()]}
	}
	for _, edge := range node.In {
		callers = append(callers, edge.Caller)
	}
	return callers
}

func isQuery(function *ssa.Function) bool {
	return function.Synthetic == "" && queryPattern.MatchString(function.Name()) && !strings.Contains(function.Name(), "etOrAdd")
}

func isTestSupport(object types.Object) bool {
	return object != nil && object.Pkg() != nil && object.Pkg().Name() == "coretest"
}
