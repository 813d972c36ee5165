package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
)

func readHostList(text string) ([]string, error) {
	list, err := parseHostList(strings.NewReader(text))
	if err != nil {
		return nil, err
	}
	return resolveHostList(list, []string{"a1", "b2", "Twin", "twin"})
}

func TestHostListVariantsGiveTheSameNames(t *testing.T) {
	for _, text := range []string{
		"a1\nb2\n", "a1\r\nb2", "a1\rb2\r", "\ufeffa1\nb2\n", "\n  a1\t\n\n\u00a0b2\n\n", "# rack 1\na1 # first\n#twin\nb2\n", "A1\nB2\n", "b2\na1\nA1\nb2\n",
		"\xff\xfea\x001\x00\r\x00\n\x00b\x002\x00", "a1 # caf\xe9\nb2\n",
	} {
		names, err := readHostList(text)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []string{"a1", "b2"}, names, "%q", text)
	}
}

func TestHostListErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"a1\r\n\r\nc3\r\n":                       `line 3: host "c3" does not exist`,
		"a1\nTWIN\n":                             `line 2: "TWIN" could be Twin or twin`,
		"a1, b2\n":                               `line 1 is "a1, b2"`,
		"a1\n$(reboot)\n":                        `line 2 is "$(reboot)"`,
		"--help\n":                               `line 1 is "--help"`,
		"# none\n":                               "names no host",
		strings.Repeat("c3\n", 15):               "and 5 more lines",
		strings.Repeat("\n", maxHostListBytes+1): "more than 16MiB",
	} {
		_, err := readHostList(text)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseHostList(f *testing.F) {
	f.Add("\ufeffa1 # first\r\nb2")
	f.Fuzz(func(t *testing.T, text string) {
		list, _ := parseHostList(strings.NewReader(text))
		for _, name := range list.iterateNames {
			require.NoError(t, pki.Identity{Name: name, Role: pki.RoleHost}.Validate())
		}
	})
}
