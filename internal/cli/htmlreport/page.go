// Package htmlreport writes a report as one HTML file with inline SVG plots. The
// file has no script and loads nothing, and html/template escapes all of its text.
package htmlreport

import (
	"bytes"
	"embed"
	"html/template"
	"os"
)

//go:embed *.html
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "*.html"))

// Page is a report.
type Page struct {
	Title, Subtitle string
	Verdict         string
	HasFailed       bool
	Figures         []Figure
	// Problems are listed below the figures.
	Problems []string
	// A plot without points and a table without rows are omitted.
	Plots  []Plot
	Tables []Table
}

// Figure is a headline number.
type Figure struct{ Label, Value string }

// Table is rows of text.
type Table struct {
	Title string
	// Header may be empty.
	Header []string
	// The columns from FirstNumberColumn on are aligned right, unless it is zero.
	FirstNumberColumn int
	Rows              [][]string
}

// IsNumberColumn reports whether the column at index is aligned right.
func (t Table) IsNumberColumn(index int) bool {
	return t.FirstNumberColumn > 0 && index >= t.FirstNumberColumn
}

// WriteFile writes the page to path.
func (p *Page) WriteFile(path string) error {
	view := struct {
		*Page
		Drawings []drawing
	}{Page: p}
	for _, plot := range p.Plots {
		if plotted, hasPoints := drawPlot(plot); hasPoints {
			view.Drawings = append(view.Drawings, plotted)
		}
	}
	return writeTemplate(path, "page.html", view)
}

func writeTemplate(path, name string, view any) error {
	var text bytes.Buffer
	if err := templates.ExecuteTemplate(&text, name, view); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}
