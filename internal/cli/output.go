package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/settings"
	"drainless/internal/platform/stats"
)

const (
	outputFlag = "output"
	textFormat = "text"
	jsonFormat = "json"
)

var highControlPattern = regexp.MustCompile(`[\x{7f}-\x{9f}]`)

// IsJSONOutput reports whether --output selects JSON.
func IsJSONOutput(command *cobra.Command) bool {
	return command.Flag(outputFlag).Value.String() == jsonFormat
}

// PrintJSON writes value to standard output. A protobuf message goes through convertMessage.
func PrintJSON(command *cobra.Command, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = convertMessage(message)
	}
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	// JSON escapes only the controls below U+0020, and a terminal also obeys the others.
	_, err = fmt.Fprintln(command.OutOrStdout(), highControlPattern.ReplaceAllStringFunc(string(encoded), func(control string) string {
		return fmt.Sprintf(`\u%04x`, []rune(control)[0])
	}))
	return err
}

// PrintResult writes value as JSON, or else the formatted line.
func PrintResult(command *cobra.Command, value any, format string, arguments ...any) error {
	if IsJSONOutput(command) {
		return PrintJSON(command, value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), EscapeText(fmt.Sprintf(format, arguments...)))
	return err
}

// printList writes messages as a JSON array, or as a table with one row each.
func printList[M proto.Message](command *cobra.Command, messages []M, header []string, formatRow func(M) []any) error {
	if IsJSONOutput(command) {
		converted := make([]any, len(messages))
		for index, message := range messages {
			converted[index] = convertMessage(message)
		}
		return PrintJSON(command, converted)
	}
	output := newTable(header...)
	for _, message := range messages {
		output.addRow(formatRow(message)...)
	}
	return PrintTables(command, output)
}

// table is rows of cells that are printed in aligned columns.
type table [][]string

func newTable(header ...string) table { return table{header} }

// addRow adds a row. An empty cell is printed as "-".
func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		row[index] = cmp.Or(EscapeText(fmt.Sprint(cell)), "-")
	}
	*t = append(*t, row)
}

// addField adds a row with a label and a value, unless the value is empty.
func (t *table) addField(label string, value any) {
	if value != "" {
		t.addRow(label+":", value)
	}
}

// PrintTables writes tables to standard output, separated by empty lines.
func PrintTables(command *cobra.Command, tables ...table) error {
	writer := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	for index, rows := range tables {
		if index > 0 {
			fmt.Fprintln(writer)
		}
		for _, row := range rows {
			fmt.Fprintln(writer, strings.Join(row, "\t"))
		}
	}
	return writer.Flush()
}

// EscapeText keeps names and reasons from acting as terminal control sequences.
func EscapeText(text string) string {
	if !strings.ContainsFunc(text, unicode.IsControl) {
		return text
	}
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}

func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = EscapeText(strings.ReplaceAll(line, "\t", "    "))
	}
	return strings.Join(lines, "\n")
}

// formatID returns an empty string for the zero id.
func formatID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}

// parseID is the inverse of formatID for an argument that 'drainless GROUP list' shows.
func parseID(text, group string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("ID is %q, expected the 16 hexadecimal digits that 'drainless %s list' shows", text, group)
	}
	return id, nil
}

func formatBytes(byteCount uint64) string { return settings.FormatBytes(byteCount) }

func formatNanoseconds(nanoseconds int64) string {
	return fmt.Sprintf("%.2fms", stats.ToMilliseconds(time.Duration(nanoseconds)))
}

func formatUnixTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).Format(time.RFC3339)
}
