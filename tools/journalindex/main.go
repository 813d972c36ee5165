// Journalindex writes journal/README.md, which links every entry by its title. Run it from the project's root.
package main

import (
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
)

const header = "# Journal\n\nDesign decisions, past bugs and earlier measurements. `make generate` writes this index from the entries' titles.\n"

func formatIndex(journal fs.FS) (string, error) {
	linksByDirectory := map[string]string{}
	err := fs.WalkDir(journal, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" || name == "README.md" {
			return err
		}
		contents, err := fs.ReadFile(journal, name)
		if err != nil {
			return err
		}
		firstLine, _, _ := strings.Cut(string(contents), "\n")
		title, isHeading := strings.CutPrefix(firstLine, "# ")
		if !isHeading {
			return fmt.Errorf("%s starts with %q, expected a heading", name, firstLine)
		}
		linksByDirectory[path.Dir(name)] += fmt.Sprintf("- [%s](%s)\n", title, name)
		return nil
	})
	var index strings.Builder
	index.WriteString(header)
	for _, directory := range slices.Sorted(maps.Keys(linksByDirectory)) {
		if directory != "." {
			fmt.Fprintf(&index, "\n## %s\n", directory)
		}
		index.WriteString("\n" + linksByDirectory[directory])
	}
	return index.String(), err
}

func main() {
	index, err := formatIndex(os.DirFS("journal"))
	if err == nil {
		err = os.WriteFile("journal/README.md", []byte(index), 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}
