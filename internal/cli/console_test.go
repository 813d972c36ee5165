package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
)

type fakeConsoleService struct {
	apiv1.OperatorServiceClient
	logID uint64
	log   string
}

func (s *fakeConsoleService) ControlGuest(_ context.Context, request *apiv1.ControlGuestRequest, _ ...grpc.CallOption) (*apiv1.GuestStatus, error) {
	guest := &apiv1.GuestStatus{Console: []byte(s.log), ConsoleEndOffset: uint64(len(s.log)), ConsoleLogId: s.logID}
	if request.ConsoleOffset <= guest.ConsoleEndOffset {
		guest.Console = guest.Console[request.ConsoleOffset:]
	}
	return guest, nil
}

func TestConsoleSessionReadsANewLogFromItsBeginning(t *testing.T) {
	service := &fakeConsoleService{}
	session := &consoleSession{client: &apiclient.Client{OperatorServiceClient: service}}
	for _, step := range []struct {
		logID         uint64
		log, expected string
	}{
		{1, "first", "first"},
		{1, "first boot", " boot"},
		{2, "a longer second boot", "a longer second boot"},
		{0, "a longer second boot, old leader", ", old leader"},
		{2, "a longer second boot, old leader", ""},
		{0, "third", "third"},
	} {
		service.logID, service.log = step.logID, step.log
		text, err := session.readText(t.Context())
		require.NoError(t, err)
		require.Equal(t, step.expected, string(text))
	}
}

// growingConsoleService adds one byte of unprinted to the log for each read, and then fails.
type growingConsoleService struct {
	fakeConsoleService
	unprinted string
}

func (s *growingConsoleService) ControlGuest(ctx context.Context, request *apiv1.ControlGuestRequest, _ ...grpc.CallOption) (*apiv1.GuestStatus, error) {
	if s.unprinted == "" {
		return nil, io.EOF
	}
	s.log, s.unprinted = s.log+s.unprinted[:1], s.unprinted[1:]
	return s.fakeConsoleService.ControlGuest(ctx, request)
}

func TestFollowedConsoleKeepsCharactersThatSpanReads(t *testing.T) {
	session := &consoleSession{client: &apiclient.Client{OperatorServiceClient: &growingConsoleService{unprinted: "é😀\xe2a"}}}
	var output strings.Builder
	command := &cobra.Command{}
	command.Flags().String("output", "table", "")
	command.SetContext(t.Context())
	command.SetOut(&output)
	require.ErrorIs(t, session.printLog(command, true), io.EOF)
	require.Equal(t, "é😀?a", output.String())
}

// inputConsoleService accepts acceptedBytes of each input, and calls onRequest for each request.
type inputConsoleService struct {
	apiv1.OperatorServiceClient
	acceptedBytes uint32
	onRequest     func(*apiv1.ControlGuestRequest)
}

func (s *inputConsoleService) ControlGuest(_ context.Context, request *apiv1.ControlGuestRequest, _ ...grpc.CallOption) (*apiv1.GuestStatus, error) {
	s.onRequest(request)
	return &apiv1.GuestStatus{AcceptedInputBytes: s.acceptedBytes}, nil
}

func TestConsoleFailsIfItsInputCannotBeRead(t *testing.T) {
	service := &inputConsoleService{acceptedBytes: 1, onRequest: func(*apiv1.ControlGuestRequest) {}}
	session := &consoleSession{client: &apiclient.Client{OperatorServiceClient: service}}
	command := &cobra.Command{}
	command.SetContext(t.Context())
	command.SetIn(io.MultiReader(strings.NewReader("ls"), iotest.ErrReader(io.ErrClosedPipe)))
	require.ErrorIs(t, session.attachTerminal(command), io.ErrClosedPipe)
}

func TestCanceledConsoleFailsOnlyWithUnsentInput(t *testing.T) {
	openPipe, _ := io.Pipe()
	defer openPipe.Close()
	checkCanceledConsole(t, openPipe, 0)
	for extraRequestCount := range 6 {
		checkCanceledConsole(t, iotest.ErrReader(io.EOF), extraRequestCount)
	}
}

// checkCanceledConsole cancels a console whose input ends with tail, extraRequestCount requests after the last input that the guest takes.
func checkCanceledConsole(t *testing.T, tail io.Reader, extraRequestCount int) {
	for acceptedBytes, expectedErr := range []error{context.Canceled, nil} {
		ctx, cancel := context.WithCancel(t.Context())
		service := &inputConsoleService{acceptedBytes: uint32(acceptedBytes)}
		session := &consoleSession{client: &apiclient.Client{OperatorServiceClient: service}}
		const input = "ls\n"
		sentBytes, remainingCount := 0, extraRequestCount
		service.onRequest = func(request *apiv1.ControlGuestRequest) {
			if sentBytes += min(acceptedBytes, len(request.ConsoleInput)); sentBytes == len(input) || acceptedBytes == 0 && len(request.ConsoleInput) > 0 {
				if remainingCount--; remainingCount < 0 {
					cancel()
				}
			}
		}
		command := &cobra.Command{}
		command.SetContext(ctx)
		command.SetIn(io.MultiReader(strings.NewReader(input), tail))
		require.ErrorIs(t, session.attachTerminal(command), expectedErr)
		cancel()
	}
}
