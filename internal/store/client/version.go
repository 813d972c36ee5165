package client

// StateFormatVersion is the version of an attachment's saved state.
const StateFormatVersion = stateFormatVersion
