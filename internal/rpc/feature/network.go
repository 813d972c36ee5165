package feature

// NICs allows VMs with NICs, which an earlier controller would place on any host.
var NICs = Define("nics")
