package libvirt

import (
	"testing"

	"github.com/stretchr/testify/require"
	"libvirt.org/go/libvirtxml"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/libvirt/domainxml"
)

func TestAStoredImageKeepsItsStatesThroughAFailedStart(t *testing.T) {
	const vmID = 7
	images, states := imageStore(t.TempDir()), [][]byte{{1}}
	endCopy := func(saved savedState, grantNumber uint32, diskStates [][]byte) {
		i := &instance{driver: New(Config{}), saved: saved}
		i.driver.images, i.config.Directory = images, t.TempDir()
		require.NoError(t, i.saveState())
		_, err := i.driver.RecordEnd(i.config.Directory, vmID, grantNumber, diskStates)
		require.NoError(t, err)
	}
	running := savedState{ImageID: 9}
	running.Gate.HasGranted = true
	endCopy(running, 2, states)
	endCopy(savedState{ImageID: 9}, 3, [][]byte{{0}})
	endCopy(savedState{ImageID: 9, RestoredImageID: 9}, 4, [][]byte{{0}})

	var requests []*nodepb.DomainRequest
	rebooted := New(Config{URI: "qemu:///system", SendRequest: func(request *nodepb.DomainRequest) { requests = append(requests, request) }})
	rebooted.images = images
	require.NoError(t, rebooted.ReportStoredImages())
	require.Len(t, requests, 1)
	require.EqualExportedValues(t, &nodepb.DomainRequest{VmId: vmID, StoredImage: &nodepb.SavedImage{Id: 9, GrantNumber: 4, DiskStates: states}}, requests[0])
}

func TestAnAnnouncementOutlastsTheAgent(t *testing.T) {
	first, next := New(Config{}), New(Config{})
	first.announcementDirectory = t.TempDir()
	next.announcementDirectory = first.announcementDirectory
	domain := &domainxml.Domain{VMID: 7}
	domain.Metadata = &libvirtxml.DomainMetadata{XML: `<image xmlns="` + domainxml.MetadataNamespace + `">9</image>`}
	require.NoError(t, first.announceStart(domain, false))
	require.EqualValues(t, 9, next.loadAnnouncement(domain.VMID).ImageID)
	require.Zero(t, next.loadAnnouncement(domain.VMID+1))
}
