package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/handoff"
	"drainless/internal/vmm"
)

func TestDestinationGrantsOnlyAfterOpen(t *testing.T) {
	var g Gate
	require.Equal(t, Wait, g.Request())
	require.True(t, g.HasRequest())
	require.ErrorIs(t, g.GetResumeError(), vmm.ErrNeverRan)
	g.Open()
	require.Equal(t, Grant, g.Request())
	require.False(t, g.ForbidFirstStep())
	require.ErrorIs(t, g.GetResumeError(), handoff.ErrMayHaveRun)
	require.NotErrorIs(t, g.GetResumeError(), vmm.ErrNeverRan)
	g.Destroy()
	require.Equal(t, Deny, g.Request())
}

func TestForbiddenFirstStepOutlastsOpen(t *testing.T) {
	var g Gate
	require.True(t, g.ForbidFirstStep())
	g.Open()
	require.Equal(t, Deny, g.Request())
}

func TestSourceEitherResumesOrHandsOver(t *testing.T) {
	var g Gate
	g.Open()
	g.BeginMigration()
	require.Equal(t, Grant, g.Request())
	require.ErrorIs(t, g.CloseForHandoff(), ErrResumed)
	require.True(t, g.IsOpen())

	g.BeginMigration()
	require.NoError(t, g.CloseForHandoff())
	require.Equal(t, Wait, g.Request())
	g.Open()
	require.Equal(t, Grant, g.Request())
}
