package vdisk

// TokenFormatVersion is the version of signed grants and segment configurations.
const TokenFormatVersion = tokenFormatVersion
