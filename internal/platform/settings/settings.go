// Package settings completes a daemon's flags from the environment and from one
// YAML file. A flag overrides its variable, which overrides its key in the file.
package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"drainless/internal/platform/yamlfile"
)

const (
	// FileVariable names the file unless --config does.
	FileVariable = "DRAINLESS_CONFIG"

	commandLineOnlyAnnotation = "command-line-only"
)

// sections has one entry for each kind of daemon.
var sections = []string{"controller", "host", "store"}

// IsDaemonVariable reports whether a KEY=VALUE entry configures a daemon.
func IsDaemonVariable(entry string) bool {
	return strings.HasPrefix(entry, FileVariable+"=") ||
		slices.ContainsFunc(sections, func(section string) bool { return strings.HasPrefix(entry, getVariablePrefix(section)) })
}

func getVariablePrefix(section string) string { return "DRAINLESS_" + strings.ToUpper(section) + "_" }

// RestrictToCommandLine makes the environment and the file refuse those of names that flags has.
func RestrictToCommandLine(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		_ = flags.SetAnnotation(name, commandLineOnlyAnnotation, nil) // It fails only for an absent flag.
	}
}

// ApplyEnvironment sets each unset flag that has a variable in environment, such
// as DRAINLESS_HOST_MAX_PAUSE for --max-pause. An empty variable counts as absent.
func ApplyEnvironment(flags *pflag.FlagSet, section string, environment []string) error {
	for _, entry := range environment {
		variable, value, _ := strings.Cut(entry, "=")
		key, isInSection := strings.CutPrefix(variable, getVariablePrefix(section))
		if value = strings.TrimSpace(value); !isInSection || value == "" {
			continue
		}
		flag, err := findFlag(flags, section, key)
		if err == nil && !flag.Changed {
			err = flags.Set(flag.Name, value)
		}
		if err != nil {
			return fmt.Errorf("$%s: %w", variable, err)
		}
	}
	return nil
}

// ApplyFile sets each unset flag that has a key in the file's section.
func ApplyFile(flags *pflag.FlagSet, section, path string) error {
	data, err := yamlfile.Read(path)
	if err != nil {
		return err
	}
	if err := applyDocument(flags, section, data); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func applyDocument(flags *pflag.FlagSet, section string, data []byte) error {
	root, err := yamlfile.Parse(data)
	if errors.Is(err, yamlfile.ErrEmpty) {
		return nil
	} else if err != nil {
		return err
	}
	return visitMapping(root, normalizeKey, func(name string, body *yaml.Node) error {
		switch name = normalizeKey(name); {
		case !slices.Contains(sections, name):
			return fmt.Errorf("unknown section; indent each setting under one of %s", strings.Join(sections, ", "))
		case name != section || yamlfile.IsNull(body):
			return nil
		}
		return visitMapping(body, normalizeKey, func(key string, value *yaml.Node) error {
			flag, err := findFlag(flags, section, key)
			if err != nil || flag.Changed {
				return err
			}
			return setFlag(flags, flag, value)
		})
	})
}

// visitMapping calls visit for each entry, and adds the line and key to its error.
// Two keys are duplicates if normalize makes them equal.
func visitMapping(mapping *yaml.Node, normalize func(string) string, visit func(key string, value *yaml.Node) error) error {
	if mapping.Kind != yaml.MappingNode {
		return &yamlfile.Error{Line: mapping.Line, Message: `expected lines of the form "key: value", with a space after the colon`}
	}
	firstLines := map[string]int{}
	for pair := range slices.Chunk(mapping.Content, 2) {
		key, normalized := pair[0], normalize(pair[0].Value)
		var err error
		if firstLine, isDuplicate := firstLines[normalized]; isDuplicate {
			err = fmt.Errorf("the key is already on line %d", firstLine)
		} else {
			firstLines[normalized] = key.Line
			err = visit(key.Value, yamlfile.ResolveAlias(pair[1]))
		}
		if _, hasLine := errors.AsType[*yamlfile.Error](err); hasLine {
			return err
		} else if err != nil {
			return &yamlfile.Error{Line: key.Line, Key: fmt.Sprintf("%.100q", key.Value), Message: err.Error()}
		}
	}
	return nil
}

func normalizeKey(key string) string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(key, "--")), "_", "-")
}

func findFlag(flags *pflag.FlagSet, section, key string) (*pflag.Flag, error) {
	flag := flags.Lookup(normalizeKey(key))
	if flag == nil {
		return nil, fmt.Errorf("unknown setting; 'drainless %s run --help' lists them", section)
	}
	if _, isRestricted := flag.Annotations[commandLineOnlyAnnotation]; isRestricted {
		return nil, fmt.Errorf("--%s is accepted only on the command line", flag.Name)
	}
	return flag, nil
}

// setFlag accepts a scalar for any flag, a sequence for a repeatable one, and a
// mapping for one that takes key=value.
func setFlag(flags *pflag.FlagSet, flag *pflag.Flag, value *yaml.Node) error {
	setScalar := func(prefix string, node *yaml.Node) error {
		if node = yamlfile.ResolveAlias(node); node.Kind != yaml.ScalarNode || yamlfile.IsNull(node) {
			return errors.New("expected one value")
		}
		return flags.Set(flag.Name, prefix+strings.TrimSpace(node.Value))
	}
	_, isList := flag.Value.(pflag.SliceValue)
	isMap := flag.Value.Type() == "stringToString"
	switch {
	case value.Kind == yaml.SequenceNode && (isList || isMap):
		for _, element := range value.Content {
			if err := setScalar("", element); err != nil {
				return err
			}
		}
		return nil
	case value.Kind == yaml.MappingNode && isMap:
		return visitMapping(value, strings.TrimSpace, func(key string, element *yaml.Node) error { return setScalar(key+"=", element) })
	case value.Kind == yaml.ScalarNode && !yamlfile.IsNull(value) && isList:
		// People write a space after the comma, which the flag would keep.
		return flags.Set(flag.Name, strings.Join(strings.Fields(strings.ReplaceAll(value.Value, ",", " ")), ","))
	}
	return setScalar("", value)
}
