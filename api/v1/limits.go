// Package apiv1 has the messages and services of the API, generated from the .proto files beside it.
package apiv1

// MaxPageSize is the limit of Page.Size.
const MaxPageSize = 5000
