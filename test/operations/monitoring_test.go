package operations

import (
	"encoding/json"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const (
	alertsPath    = "packaging/monitoring/alerts.yaml"
	dashboardPath = "packaging/monitoring/dashboard.json"
)

// sumSamples adds the values of the samples whose name and labels are series.
func sumSamples(t *testing.T, exposition, series string) (sum float64) {
	for line := range strings.Lines(exposition) {
		if text, isMatch := strings.CutPrefix(line, series+" "); isMatch {
			value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
			require.NoError(t, err)
			sum += value
		}
	}
	return sum
}

// checkMetrics expects a cluster whose one VM has moved twice: off its host, and back for the wave's proof.
func checkMetrics(d *deployment) {
	t := d.t
	waitForMatch(t, `^drainless_vms\{state="running"\} 1$`, d.scrapeAllNodes)
	// An attempt that an earlier scrape has counted must not count again.
	exposition := d.scrapeAllNodes()
	// A change of the leader may lose an attempt, and overloaded machines have those.
	if strings.Count(d.runScript("cat controller-*.log"), "this controller is the leader") == 1 {
		for _, series := range []string{
			`drainless_migrations_total{outcome="completed"}`, `drainless_pause_phase_seconds_count{phase="commit"}`,
			"drainless_hold_seconds_count", "drainless_carried_requests_count",
		} {
			require.Equal(t, 2.0, sumSamples(t, exposition, series), series)
		}
		require.Equal(t, 1.0, sumSamples(t, exposition, "drainless_controller_leader"))
		require.Positive(t, sumSamples(t, exposition, "drainless_pause_seconds_sum"))
	}
	require.Equal(t, 1.0, sumSamples(t, exposition, `drainless_host_copies{state="running"}`))
	waitForMatch(t, `^drainless_host_disk_request_seconds_count\{disk_id="[0-9a-f]{16}",operation="write"\} [1-9]`, d.scrapeAllNodes)
	waitForMatch(t, `^drainless_store_accepted_writes_total [1-9]`, d.scrapeAllNodes)

	manual := readRepositoryFile(t, "docs/metrics.md")
	for _, text := range []string{readRepositoryFile(t, alertsPath), readRepositoryFile(t, dashboardPath), manual} {
		for _, match := range regexp.MustCompile(`(drainless_\w+)(\{\w+=\\?"\w+\\?"\})?`).FindAllStringSubmatch(text, -1) {
			series := regexp.QuoteMeta(match[1] + strings.ReplaceAll(match[2], `\`, ""))
			require.True(t, regexp.MustCompile(`(?m)^(# TYPE )?`+series+`[ {]`).MatchString(exposition), "no node exports %s", match[0])
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (drainless_\w+)`).FindAllStringSubmatch(exposition, -1) {
		require.True(t, strings.Contains(manual, "`"+match[1]+"`"), "docs/metrics.md omits %s", match[1])
	}
	require.Contains(t, d.fetchPath("host", 1, "/metrics", http.Header{"Padding": {strings.Repeat("x", 16<<10)}}), "431")
}

func TestStalledDisksRaiseAnAlertWithoutALeader(t *testing.T) {
	require.Regexp(t, `expr: drainless_host_stalled_disks > 0\n.*\n +labels: \{severity: critical\}`, readRepositoryFile(t, alertsPath))
}

func TestMonitoringFilesParseAndNameRunbookSections(t *testing.T) {
	require.True(t, json.Valid([]byte(readRepositoryFile(t, dashboardPath))))
	var alerts struct {
		Groups []struct {
			Rules []struct{ Annotations struct{ Runbook string } }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, alertsPath)), &alerts))
	require.NotEmpty(t, alerts.Groups[0].Rules)
	runbook := strings.ToLower(readRepositoryFile(t, "docs/operations.md"))
	for _, rule := range alerts.Groups[0].Rules {
		heading := strings.ReplaceAll(strings.TrimPrefix(rule.Annotations.Runbook, "operations.md#"), "-", " ")
		require.Contains(t, runbook, "\n## "+heading+"\n")
	}
}
