#!/usr/bin/env bash
# Verifies each model in this directory, and that each variant without one rule
# violates a property. With --large it also runs a search that needs minutes and 6 GiB.
set -euo pipefail

if [[ $# -gt 1 || ($# -eq 1 && $1 != --large) ]]; then
  echo "usage: $0 [--large]" >&2
  exit 2
fi

model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# run_search EXPECTED OPTIONS... searches handoff.pml, forwarding.pml with -DFORWARDING, libvirt.pml with -DLIBVIRT,
# savedimage.pml with -DSAVED_IMAGE, controllerstop.pml with -DCONTROLLER_STOP, storestop.pml with -DSTORE_STOP or etcdloss.pml with -DETCD_LOSS,
# with the preprocessor OPTIONS. EXPECTED is "verified", or a pattern for the assertion that must fail.
run_search() {
  local expected=$1 directory result optimization=-O0 model=handoff.pml
  shift
  if [[ $1 == -DFORWARDING ]]; then model=forwarding.pml; fi
  if [[ $1 == -DLIBVIRT ]]; then model=libvirt.pml; fi
  if [[ $1 == -DSAVED_IMAGE ]]; then model=savedimage.pml; fi
  if [[ $1 == -DCONTROLLER_STOP ]]; then model=controllerstop.pml; fi
  if [[ $1 == -DSTORE_STOP ]]; then model=storestop.pml; fi
  if [[ $1 == -DETCD_LOSS ]]; then model=etcdloss.pml; fi
  if [[ $expected == verified ]]; then optimization=-O2; fi
  directory=$(mktemp -d "$work_directory/search.XXXXXX")
  cp "$model_directory"/*.pml "$directory"
  (
    cd "$directory" && spin "$@" -a "$model" &&
      gcc "$optimization" -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=16384 -o pan pan.c && ./pan -E -n -w22
  ) >"$directory/output" 2>&1 || true
  result=$(sed -n 's/^pan:1: assertion violated \([a-z_]*\).*/\1/p' "$directory/output")
  if grep -q 'errors: 0' "$directory/output" && ! grep -q -E 'too small|not completed|MEMLIM|out of memory' "$directory/output"; then
    result=verified
  fi
  if [[ ! $result =~ ^($expected)$ ]]; then
    cat "$directory/output"
    echo "FAIL  $*: expected $expected, got ${result:-no result}"
    return 1
  fi
  printf 'ok    %-56s %-25s %s states\n' "$*" "$result" "$(awk '/states, stored/ {print $1}' "$directory/output")"
}
export -f run_search
export model_directory work_directory

safety='at_most_one_running_copy|no_rollback'
{
  if [[ $# -eq 1 ]]; then echo "verified -DHOST_COUNT=3 -DLAST_GRANT=4"; fi
  cat <<SEARCHES
verified -DHOST_COUNT=2 -DLAST_GRANT=4
verified -DHOST_COUNT=3 -DLAST_GRANT=3 -DMAX_POWER_LOSSES=3
verified -DETCD_LOSS
$safety -DSAFETY_ONLY -DRESUME_ON_TIMEOUT
$safety -DSAFETY_ONLY -DUNKNOWN_AS_ABORTED
$safety -DSAFETY_ONLY -DINFER_COMMIT
$safety -DSAFETY_ONLY -DACT_BEFORE_RECORDING
$safety -DSAFETY_ONLY -DNO_BINDING_ANSWERS
$safety -DSAFETY_ONLY -DNO_GRANT_FLOOR
$safety -DSAFETY_ONLY -DNO_BOOT_ID
$safety -DSAFETY_ONLY -DREGISTER_ONCE
$safety -DSAFETY_ONLY -DABORT_WITHOUT_PROOF
$safety -DSAFETY_ONLY -DABORT_AFTER_RESTART
no_paused_vm -DRUNNING_BEFORE_RESUME
no_paused_vm -DFORGET_OUTCOME
witness_is_unreachable -DWITNESS_TWO_HANDOFFS
witness_is_unreachable -DWITNESS_COLD_START
verified -DFORWARDING
read_is_current -DFORWARDING -DWITHOUT_QUORUM
read_is_current -DFORWARDING -DOVERLAPPING_WRITE
read_is_current -DFORWARDING -DAFTER_OVERLAP_ENDS
read_is_current -DFORWARDING -DCHANGED_BYTES
read_is_current -DFORWARDING -DBEFORE_VERSION
verified -DLIBVIRT
$safety -DLIBVIRT -DSOURCE_WITHOUT_LEASE
$safety -DLIBVIRT -DDESTINATION_WITHOUT_LEASE
$safety -DLIBVIRT -DIGNORE_RESUME
$safety -DLIBVIRT -DKEEP_GATE_OPEN
$safety -DLIBVIRT -DABORT_AFTER_GRANT
witness_is_unreachable -DLIBVIRT -DWITNESS_HANDOFF
verified -DSAVED_IMAGE
image_has_last_write -DSAVED_IMAGE -DANY_SNAPSHOT_FENCE
image_has_last_write -DSAVED_IMAGE -DUNCHECKED_BOOT
image_has_last_write -DSAVED_IMAGE -DUNCHECKED_SNAPSHOT
image_has_last_write -DSAVED_IMAGE -DLAST_GRANT_FOR_REPORT
image_has_last_write -DSAVED_IMAGE -DTRUST_FAILED_ATTEMPT
witness_is_unreachable -DSAVED_IMAGE -DWITNESS_RESTORE
verified -DCONTROLLER_STOP
has_acknowledged_writes -DCONTROLLER_STOP -DNO_VOUCHER
has_acknowledged_writes -DCONTROLLER_STOP -DANY_VOUCHER
has_acknowledged_writes -DCONTROLLER_STOP -DKEEP_TOKEN
has_acknowledged_writes -DCONTROLLER_STOP -DIGNORE_OTHER_START
has_acknowledged_writes -DCONTROLLER_STOP -DIGNORE_LEADER
has_acknowledged_writes -DCONTROLLER_STOP -DIGNORE_LOG_END
has_acknowledged_writes -DCONTROLLER_STOP -DKEEP_MARKER
witness_is_unreachable -DCONTROLLER_STOP -DWITNESS_RESTART
verified -DSTORE_STOP
has_acknowledged_writes -DSTORE_STOP -DNO_PEER
has_acknowledged_writes -DSTORE_STOP -DNO_CONTROLLER
has_acknowledged_writes -DSTORE_STOP -DKEEP_PEER_BOOT
has_acknowledged_writes -DSTORE_STOP -DTRUST_RESTORED_CONTROLLER
has_acknowledged_writes -DSTORE_STOP -DIGNORE_LOG_END
witness_is_unreachable -DSTORE_STOP -DWITNESS_RESTART
has_released_writes -DETCD_LOSS -DNO_SECOND_COMMIT
has_released_writes -DETCD_LOSS -DANY_RAFT_TERM
has_released_writes -DETCD_LOSS -DUNDATED_COMMIT
has_released_writes -DETCD_LOSS -DANY_LOG_DISTANCE
has_released_writes -DETCD_LOSS -DONE_STREAM
witness_is_unreachable -DETCD_LOSS -DWITNESS_FAILOVER
SEARCHES
} | xargs -L 1 -P "$(nproc)" bash -c 'run_search "$@"' run_search
