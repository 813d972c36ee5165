package vmm

// Flash is the flash memory of the UEFI variables, which the agent keeps on the store.
type Flash struct {
	// SocketPath is a listening NBD server, and ImagePath a file with the current contents.
	SocketPath, ImagePath string
	// Initialize precedes the start of the process. contents are the variables of a VM that has
	// none yet. With isIncoming they only give the size, and the VMM replaces them in one write.
	Initialize func(contents []byte, isIncoming bool) error
}
