package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"drainless/internal/history/figures"
	"drainless/internal/settings"
)

const (
	outputFlag = "output"
	textFormat = "text"
	jsonFormat = "json"
)

func isJSONOutput(command *cobra.Command) bool {
	return command.Flag(outputFlag).Value.String() == jsonFormat
}

// printJSON writes value to standard output. A protobuf message goes through convertMessage.
func printJSON(command *cobra.Command, value any) error {
	if message, ok := value.(proto.Message); ok {
		value = convertMessage(message)
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printResult writes value as JSON, or else the formatted line.
func printResult(command *cobra.Command, value any, format string, arguments ...any) error {
	if isJSONOutput(command) {
		return printJSON(command, value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), escapeText(fmt.Sprintf(format, arguments...)))
	return err
}

// printList writes messages as a JSON array, or as a table with one row each.
func printList[M proto.Message](command *cobra.Command, messages []M, header []string, formatRow func(M) []any) error {
	if isJSONOutput(command) {
		converted := make([]any, len(messages))
		for index, message := range messages {
			converted[index] = convertMessage(message)
		}
		return printJSON(command, converted)
	}
	output := newTable(header...)
	for _, message := range messages {
		output.addRow(formatRow(message)...)
	}
	return printTables(command, output)
}

// table is rows of cells that are printed in aligned columns.
type table [][]string

func newTable(header ...string) table { return table{header} }

// addRow adds a row. An empty cell is printed as "-".
func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for index, cell := range cells {
		row[index] = cmp.Or(escapeText(fmt.Sprint(cell)), "-")
	}
	*t = append(*t, row)
}

// addField adds a row with a label and a value, unless the value is empty.
func (t *table) addField(label string, value any) {
	if value != "" {
		t.addRow(label+":", value)
	}
}

// printTables writes tables to standard output, separated by empty lines.
func printTables(command *cobra.Command, tables ...table) error {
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

// escapeText keeps names and reasons from acting as terminal control sequences.
func escapeText(text string) string {
	if !strings.ContainsFunc(text, unicode.IsControl) {
		return text
	}
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}

func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(strings.ReplaceAll(line, "\t", "    "))
	}
	return strings.Join(lines, "\n")
}

// convertMessage returns a message as JSON values. Unlike protojson it keeps
// 64-bit integers as numbers, and spells ids and enums as the text output and
// the arguments do.
func convertMessage(message proto.Message) map[string]any {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := map[string]any{}
	for index := range fields.Len() {
		field := fields.Get(index)
		value, name := reflected.Get(field), string(field.Name())
		switch {
		case field.IsList():
			elements := make([]any, value.List().Len())
			for elementIndex := range elements {
				elements[elementIndex] = convertValue(field, value.List().Get(elementIndex))
			}
			object[name] = elements
		case field.IsMap():
			entries := map[string]any{}
			for key, entry := range value.Map().Range {
				entries[key.String()] = convertValue(field.MapValue(), entry)
			}
			object[name] = entries
		case field.HasPresence() && !reflected.Has(field):
			object[name] = nil
		default:
			object[name] = convertValue(field, value)
		}
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return convertMessage(value.Message().Interface())
	case protoreflect.EnumKind:
		return formatEnumNumber(field.Enum(), value.Enum())
	case protoreflect.Fixed64Kind:
		return formatID(value.Uint())
	default:
		return value.Interface()
	}
}

// formatEnum returns, for example, "rolled_back" for MIGRATION_STATE_ROLLED_BACK,
// and an empty string for an unspecified value.
func formatEnum(value protoreflect.Enum) string {
	return formatEnumNumber(value.Descriptor(), value.Number())
}

func formatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	switch {
	case number == 0:
		return ""
	case value == nil:
		return strconv.Itoa(int(number))
	}
	prefix := strings.TrimSuffix(string(enum.Values().ByNumber(0).Name()), "UNSPECIFIED")
	return strings.ToLower(strings.TrimPrefix(string(value.Name()), prefix))
}

// parseEnums is the inverse of formatEnum for the values of a flag.
func parseEnums[E interface {
	~int32
	protoreflect.Enum
}](flagName string, names ...string) ([]E, error) {
	var validNames []string
	valuesByName := map[string]E{}
	descriptors := E(0).Descriptor().Values()
	for index := 1; index < descriptors.Len(); index++ {
		value := E(descriptors.Get(index).Number())
		validNames = append(validNames, formatEnum(value))
		valuesByName[formatEnum(value)] = value
	}
	var values []E
	for _, name := range names {
		value, isValid := valuesByName[name]
		if !isValid {
			return nil, formatUsageError("--%s is %q, expected one of %s", flagName, name, strings.Join(validNames, ", "))
		}
		values = append(values, value)
	}
	return values, nil
}

// formatID returns an empty string for the zero id.
func formatID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", id)
}

func formatBytes(byteCount uint64) string { return settings.FormatBytes(byteCount) }

func formatNanoseconds(nanoseconds int64) string {
	return fmt.Sprintf("%.2fms", figures.ToMilliseconds(time.Duration(nanoseconds)))
}

func formatUnixTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).Format(time.RFC3339)
}
