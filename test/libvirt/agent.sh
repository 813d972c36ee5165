#!/bin/sh
# Usage: agent.sh host run --pki-directory=DIRECTORY FLAG...
# Runs an agent with the user, groups and capabilities that the packages give it.
set -eu
PATH=/usr/bin
[ -d /run/agent-pki ] || cp -r "${3#*=}" /run/agent-pki
chown -R drainless-host /run/agent-pki
umask 077
exec setpriv --reuid=drainless-host --regid=drainless-host --groups=libvirt --inh-caps=+net_admin,+kill --ambient-caps=+net_admin,+kill --pdeathsig=keep \
  /run/programs/drainless "$@" --pki-directory=/run/agent-pki --runtime-directory=/run/drainless
