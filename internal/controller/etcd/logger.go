package etcd

import (
	"context"
	"log/slog"
	"strings"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// lostLogMessage is part of the panic with which Raft stops a member whose log is
// shorter than it has acknowledged.
const lostLogMessage = "Was the raft log corrupted, truncated, or lost?"

// etcdLogCore passes etcd's log to slog. Only what ends the process is above the debug level.
type etcdLogCore struct {
	logger *slog.Logger
	config MemberConfig
}

func newEtcdLogger(config MemberConfig) *zap.Logger {
	return zap.New(etcdLogCore{logger: config.Logger.With("component", "etcd"), config: config})
}

func (c etcdLogCore) Enabled(level zapcore.Level) bool {
	return level > zapcore.ErrorLevel || level >= zapcore.WarnLevel && c.logger.Enabled(context.Background(), slog.LevelDebug)
}

func (c etcdLogCore) With([]zapcore.Field) zapcore.Core { return c }

func (c etcdLogCore) Sync() error { return nil }

func (c etcdLogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c etcdLogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	level := slog.LevelDebug
	if entry.Level > zapcore.ErrorLevel {
		level = slog.LevelError
	}
	c.logger.Log(context.Background(), level, entry.Message, "fields", encoder.Fields)
	if entry.Level > zapcore.ErrorLevel && c.config.FlushLog != nil {
		c.config.FlushLog() // zap ends the process next.
	}
	if strings.Contains(entry.Message, lostLogMessage) {
		return markRolledBack(c.config)
	}
	return nil
}
