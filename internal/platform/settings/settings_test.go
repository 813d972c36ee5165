package settings

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"drainless/internal/platform/yamlfile"
)

type hostValues struct {
	listen      string
	maxPause    time.Duration
	controllers []string
	labels      map[string]string
}

func newHostFlags() (*pflag.FlagSet, *hostValues) {
	flags, values := pflag.NewFlagSet("run", pflag.ContinueOnError), &hostValues{}
	flags.StringVar(&values.listen, "listen", "default", "")
	flags.DurationVar(&values.maxPause, "max-pause", time.Second, "")
	flags.StringSliceVar(&values.controllers, "controllers", []string{"default"}, "")
	flags.StringToStringVar(&values.labels, "label", nil, "")
	flags.String("fault-listen", "", "")
	RestrictToCommandLine(flags, "fault-listen")
	return flags, values
}

const sampleFile = `host:
  listen: a:1
  max-pause: 50ms
  controllers: [b:1, c:1]
  label: {Rack: R1}
store:
  listen: d:1
`

func TestSavedFormsGiveTheSameValues(t *testing.T) {
	for name, text := range map[string]string{
		"clean":           sampleFile,
		"CRLF":            strings.ReplaceAll(sampleFile, "\n", "\r\n"),
		"byte order mark": "\ufeff" + sampleFile,
		"blank lines":     "\n" + strings.ReplaceAll(sampleFile, "\n", "  \n\n"),
		"letter case":     strings.NewReplacer("host", "Host", "max-pause", "MAX_PAUSE").Replace(sampleFile),
		"flag syntax":     strings.NewReplacer("listen", "--listen", "[b:1, c:1]", "b:1, c:1", "{Rack: R1}", "Rack=R1").Replace(sampleFile),
	} {
		flags, values := newHostFlags()
		require.NoError(t, applyDocument(flags, "host", []byte(text)), name)
		require.Equal(t, &hostValues{"a:1", 50 * time.Millisecond, []string{"b:1", "c:1"}, map[string]string{"Rack": "R1"}}, values, name)
	}
}

func TestFlagOverridesVariableOverridesFile(t *testing.T) {
	flags, values := newHostFlags()
	require.NoError(t, flags.Parse([]string{"--listen", "flag:1"}))
	require.NoError(t, ApplyEnvironment(flags, "host", []string{
		"DRAINLESS_HOST_LISTEN=variable:1", "DRAINLESS_HOST_CONTROLLERS=variable:2\r", "DRAINLESS_HOST_MAX_PAUSE=", "DRAINLESS_STORE_UNKNOWN=1",
	}))
	require.NoError(t, applyDocument(flags, "host", []byte(sampleFile)))
	require.Equal(t, &hostValues{"flag:1", 50 * time.Millisecond, []string{"variable:2"}, map[string]string{"Rack": "R1"}}, values)
}

func TestMergeKeysShareSettings(t *testing.T) {
	flags, values := newHostFlags()
	const text = `
store:
  <<: &shared {controllers: [a:1], listen: shared:1, label: &labels {rack: r1, row: a}}
controller: &other {<<: {max-pause: 50ms}, controllers: [b:1]}
host:
  <<: [*shared, *other]
  listen: own:1
  label: {<<: *labels, row: b}
`
	require.NoError(t, applyDocument(flags, "host", []byte(text)))
	require.Equal(t, &hostValues{"own:1", 50 * time.Millisecond, []string{"a:1"}, map[string]string{"rack": "r1", "row": "b"}}, values)
}

func TestDefectsNameTheirCause(t *testing.T) {
	for text, expected := range map[string]string{
		"listen: a:1":                                `line 1: "listen": unknown section`,
		"host:\n  lisen: a:1":                        `line 2: "lisen": unknown setting`,
		"host:\n  listen: a\n  LISTEN: b":            `line 3: "LISTEN": the key is already on line 2`,
		"host:\n  <<: a:1":                           "line 2: <<: expected a mapping",
		"host:\n  <<: {}\n  <<: {}":                  "line 3: <<: this key was already set on line 2",
		"host:\n  <<: {lisen: a}":                    `line 2: "lisen": unknown setting`,
		"host:\n  listen:":                           `line 2: "listen": expected one value`,
		"host:\n  listen: [a, b]":                    `line 2: "listen": expected one value`,
		"host:\n  max-pause: 80":                     "missing unit",
		"host:\n  listen=a:1":                        `line 2: expected lines of the form "key: value"`,
		"host:\n\tlisten: a:1":                       "line 2 is indented with a tab",
		"host:\n  fault-listen: a:1":                 "only on the command line",
		strings.Repeat("#", yamlfile.MaxFileBytes+1): "exceeds the limit of 1048576 bytes",
	} {
		flags, _ := newHostFlags()
		require.ErrorContains(t, applyDocument(flags, "host", []byte(text)), expected)
	}
	flags, _ := newHostFlags()
	require.ErrorContains(t, ApplyEnvironment(flags, "host", []string{"DRAINLESS_HOST_LISEN=a"}), "$DRAINLESS_HOST_LISEN: unknown setting")
	require.ErrorContains(t, ApplyEnvironment(flags, "host", []string{"DRAINLESS_HOST_FAULT_LISTEN=a"}), "only on the command line")
}

func FuzzApplyDocument(f *testing.F) {
	f.Add([]byte(sampleFile))
	f.Add([]byte("host: &a\n  label: *a\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		flags, _ := newHostFlags()
		_ = applyDocument(flags, "host", data)
		require.False(t, flags.Changed("fault-listen"))
	})
}
