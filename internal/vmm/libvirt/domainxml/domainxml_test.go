package domainxml

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
)

var testSpec = &apiv1.VmSpec{Id: 0xabc, Name: "db", MemoryBytes: 1 << 30, Disks: []*apiv1.DiskSpec{
	{Id: 1, Name: "db-0", QueueCount: 2, QueueDepth: 100}, {Id: 2, Name: "db-1", QueueCount: 4, QueueDepth: 256},
}}

func formatTestDomain(t *testing.T) string {
	elements, err := FormatElements(testSpec)
	require.NoError(t, err)
	return `<domain type="kvm"><name>db</name><memory unit="KiB">1048576</memory>` + elements + `</domain>`
}

func checkDomain(text string) error {
	domain, err := Parse(text)
	if err != nil {
		return err
	}
	return domain.CheckSpec(testSpec, false)
}

func TestPrintedElementsPassAndEachDeviationIsNamed(t *testing.T) {
	text := formatTestDomain(t)
	require.NoError(t, checkDomain(text))
	for _, test := range []struct{ old, replacement, expected string }{
		{"<lockspace>drainless<", "<lockspace>other<", "no drainless lease, so it could run on two hosts"},
		{"0000000000000abc", "name", `the key "name"`},
		{`<target path="/run/drainless-libvirt"`, `<target path="/run"`, "target path"},
		{`queue_size="128"`, `queue_size="64"`, "needs queues='2' queue_size='128'"},
		{`enabled="yes"`, `enabled="no"`, "needs <reconnect"},
		{"disk-0000000000000002", "disk-0000000000000001", "is repeated"},
		{GetSocketPath(2), "/run/other.sock", `lacks disk "db-1"`},
		{"1048576", "1048577", "expected at most"},
		{"</domain>", "", "parse the domain's XML"},
	} {
		require.ErrorContains(t, checkDomain(strings.Replace(text, test.old, test.replacement, 1)), test.expected, test.old)
	}
}

func TestARestoreIsRefusedOnlyForWhatCanBeCorrected(t *testing.T) {
	text := formatTestDomain(t)
	for _, test := range []struct{ old, replacement, expected string }{
		{GetSocketPath(2), "/run/other.sock", ""},
		{GetSocketPath(2), "/run/drainless/disk-0000000000000002.sock", fmt.Sprintf("expected %q", GetSocketPath(2))},
		{`queue_size="128"`, `queue_size="64"`, ""},
		{` queues="2"`, "", ""},
		{`enabled="yes"`, `enabled="no"`, "needs <reconnect"},
		{"disk-0000000000000002", "disk-0000000000000001", "is repeated"},
		{"1048576", "1048577", "expected at most"},
	} {
		require.Contains(t, text, test.old)
		domain, err := Parse(strings.Replace(text, test.old, test.replacement, 1))
		require.NoError(t, err)
		if err := domain.CheckSpec(testSpec, true); test.expected == "" {
			require.NoError(t, err, test.old)
		} else {
			require.ErrorContains(t, err, test.expected, test.old)
		}
	}
}

func TestOtherDomainsAreNoConcern(t *testing.T) {
	_, err := Parse(`<domain><vcpu>many</vcpu><devices><disk type="future"><source path="/run/a.sock"/></disk></devices></domain>`)
	require.ErrorIs(t, err, ErrNoVM)
}

func TestImageIDIsReadOnlyFromItsNamespace(t *testing.T) {
	for metadata, expected := range map[string]uint64{
		`<d:image xmlns:d="` + MetadataNamespace + `">00000000000000ff</d:image>`: 0xff,
		`<d:image xmlns:d="urn:other">00000000000000ff</d:image>`:                 0,
	} {
		domain, err := Parse(strings.Replace(formatTestDomain(t), "</name>", "</name><metadata>"+metadata+"</metadata>", 1))
		require.NoError(t, err)
		require.Equal(t, expected, domain.GetImageID())
	}
}

func TestConversionReplacesOnlyPrivateWritableDisks(t *testing.T) {
	const text = `<domain type="kvm"><name>a&amp;b</name><memory unit="KiB">1024</memory><vcpu>3</vcpu><devices>
		<disk type="file" device="cdrom"><source file="/boot.iso"/><target dev="sda" bus="sata"/></disk>
		<disk type="file"><driver type="qcow2"/><source file="/a.qcow2"/><target dev="vda" bus="virtio"/><boot order="1"/></disk>
		<disk type="block"><source dev="/dev/shared"/><target dev="vdb" bus="virtio"/><shareable/></disk>
		<disk type="block"><source dev="/dev/b"/><target dev="vdc" bus="virtio"/></disk></devices></domain>`
	conversion, err := NewConversion(text)
	require.NoError(t, err)
	require.Equal(t, []Image{{Path: "/a.qcow2", TargetName: "vda", index: 1}, {Path: "/dev/b", TargetName: "vdc", IsRaw: true, index: 3}}, conversion.Images)
	require.EqualValues(t, 3, conversion.VCPUCount)
	saveDirectory := t.TempDir()
	require.NoError(t, conversion.CheckNoManagedSave(saveDirectory))
	require.NoError(t, os.WriteFile(filepath.Join(saveDirectory, "a&b.save"), nil, 0o600))
	require.ErrorContains(t, conversion.CheckNoManagedSave(saveDirectory), "has a managed save")
	require.NoError(t, conversion.CheckNotRunning([]string{"other"}))
	require.ErrorContains(t, conversion.CheckNotRunning([]string{"other", conversion.domain.Name}), "is running")
	converted, err := conversion.FormatDomain(testSpec)
	require.NoError(t, err)
	require.NoError(t, checkDomain(converted))
	for _, kept := range []string{"a&amp;b", "/boot.iso", "/dev/shared", `<boot order="1">`, `mode="shared"`} {
		require.Contains(t, converted, kept)
	}
	for expected, refused := range map[string]string{
		"already has":    converted,
		"running domain": strings.Replace(text, "<domain", `<domain id="1"`, 1),
		"has the bus":    strings.Replace(text, `bus="virtio"`, `bus="scsi"`, 1),
		"<backingStore>": strings.Replace(text, `<boot order="1"/>`, `<backingStore type="file"><source file="/base"/></backingStore>`, 1),
		"<blockio>":      strings.Replace(text, `<boot order="1"/>`, `<blockio logical_block_size="4096"/>`, 1),
		"<serial>":       strings.Replace(text, `<boot order="1"/>`, `<serial>data-1</serial>`, 1),
		"<iotune>":       strings.Replace(text, `<boot order="1"/>`, `<iotune><total_iops_sec>50</total_iops_sec></iotune>`, 1),
		"<transient>":    strings.Replace(text, `<boot order="1"/>`, `<transient/>`, 1),
		"is encrypted":   strings.Replace(text, `<boot order="1"/>`, `<encryption format="luks"/>`, 1),
	} {
		_, err := NewConversion(refused)
		require.ErrorContains(t, err, expected)
	}
}
