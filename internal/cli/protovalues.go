package cli

import (
	"math"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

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
	case protoreflect.DoubleKind:
		if number := value.Float(); math.IsNaN(number) || math.IsInf(number, 0) { // Release 0.4.0 stored such numbers.
			return value.String()
		}
	}
	return value.Interface()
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
			return nil, FormatUsageError("--%s is %q, expected one of %s", flagName, name, strings.Join(validNames, ", "))
		}
		values = append(values, value)
	}
	return values, nil
}
