package replica

// MetadataFormatVersion is the version of the metadata of nodes and segments.
const MetadataFormatVersion = metadataFormatVersion
