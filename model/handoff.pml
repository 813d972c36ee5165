/*
 * The handoff and the cold start of one VM, as internal/handoff implements
 * them. README.md explains the abstractions, the properties and the variants.
 * An inline that is named like a Go method models that method.
 */

#ifndef HOST_COUNT
#define HOST_COUNT 3
#endif
/* Grant 1 runs on host 0. Each later one is a handoff attempt or a cold start. */
#ifndef LAST_GRANT
#define LAST_GRANT 3
#endif
#ifndef MAX_POWER_LOSSES
#define MAX_POWER_LOSSES 1
#endif

/* Record.state */
#define NO_COPY  0
#define STARTING 1
#define RUNNING  2
#define RELEASED 3
#define INCOMING 4
#define LOADED   5

/* Message kinds, as bits. */
#define PREPARE     1
#define READY       2
#define STATE       4
#define IS_LOADED   8
#define COMMIT      16
#define IS_RUNNING  32
#define ABORT       64
#define ABORTED     128
#define UNKNOWN     256
#define ACKNOWLEDGE 512

typedef Host {
  /* The record, which survives a crash of the agent. */
  unsigned state : 3;
  unsigned grant : 3;
  unsigned grant_floor : 3;
  unsigned outgoing : 3;      /* The grant of the open attempt, or 0. */
  bit has_paused;
  bit is_stopping;
  /* The agent's memory. */
  bit is_registered;          /* copyState.isReady */
  bit is_destination_ready;   /* attemptState.isReady */
  bit has_attempt_failed;
  bit is_resuming;
  bit is_withheld;            /* copyState.withheldOutcome */
  unsigned known_hosts : 3;
  unsigned cleared_hosts : 3;
  /* The machine and its VMM. */
  bit is_off;
  bit is_executing;
  bit is_current;             /* No guest has run since this memory was captured. */
}

typedef Grant {
  /* Every message ever sent. Each can arrive at any time, often or never. */
  unsigned messages : 10;
  unsigned source : 2;
  unsigned holder : 2;
  bit is_cold_start;
  bit is_boot_current;        /* The holder still has the boot id that the grant names. */
  bit is_registered;          /* On a quorum of replicas. */
  bit has_started;            /* Its fence may arrive at the replicas. */
  bit is_snapshot_current;    /* As Host.is_current, for the State message. */
  /* Record.outcomes of the holder. */
  bit has_running_outcome;
  bit has_aborted_outcome;
  /* The hosts that gave a binding answer or were confirmed down. */
  unsigned cleared_hosts : 3;
}

Host hosts[HOST_COUNT];
Grant grants[LAST_GRANT + 1];
byte issued_grant = 1;
byte highest_registered = 1;
byte fence;
byte power_loss_count;
/* The guest's state was stopped, discarded or lost on purpose or by a power loss. */
bit was_guest_ended;
bit have_faults_stopped;

/* Temporaries, which are not part of the state. */
hidden byte other, peer, host_index, grant_index, round_index, executing_count;
hidden byte at_most_one_running_copy, no_rollback, no_paused_vm, witness_is_unreachable;

#define send(g, kind) grants[g].messages = grants[g].messages | kind
#define was_sent(g, kind) ((grants[g].messages & kind) != 0)
#define SOURCE(g) hosts[grants[g].source]
#define HOLDER(g) hosts[grants[g].holder]
#define is_undecided(h) (hosts[h].outgoing != 0 && hosts[h].state == RUNNING && !hosts[h].has_attempt_failed)
#define is_attempt_undecided(g) (SOURCE(g).outgoing == g && is_undecided(grants[g].source))
#define is_attempt_released(g) (SOURCE(g).outgoing == g && SOURCE(g).state == RELEASED)
#define has_copy(g, copy_state) (HOLDER(g).grant == g && HOLDER(g).state == copy_state)
#define has_unstarted_copy(h) (hosts[h].state == STARTING || hosts[h].state == INCOMING || hosts[h].state == LOADED)
#define has_started_copy(h) (hosts[h].state == RUNNING || hosts[h].state == RELEASED)

#if defined(ABORT_AFTER_RESTART)
#define has_never_run(h) (hosts[h].state == RUNNING && hosts[h].is_resuming && grants[hosts[h].grant].has_running_outcome)
#elif defined(ABORT_WITHOUT_PROOF)
#define has_never_run(h) (hosts[h].is_executing && grants[hosts[h].grant].has_running_outcome)
#else
#define has_never_run(h) hosts[h].is_withheld
#endif
#define can_send_running(g) (grants[g].has_running_outcome && !(HOLDER(g).grant == g && HOLDER(g).is_withheld))

#ifdef NO_GRANT_FLOOR
#define is_above_floor(g) true
#else
#define is_above_floor(g) (g >= HOLDER(g).grant_floor)
#endif
#ifdef NO_BOOT_ID
#define is_for_this_boot(g) true
#else
#define is_for_this_boot(g) grants[g].is_boot_current
#endif
/* admitAssignment, and the check for a repeated Prepare or StartCopy before it. */
#define can_admit(g) (!HOLDER(g).is_off && HOLDER(g).grant != g && is_for_this_boot(g) && is_above_floor(g) && \
  !has_started_copy(grants[g].holder))

#include "machine.pml"
#include "messages.pml"

/* The steps that a host takes without a message, and its faults. */
proctype run_host(byte h) provided (!have_faults_stopped) {
  do
  :: d_step { hosts[h].is_resuming -> resume_guest(h) }
  :: d_step { (hosts[h].state == STARTING || hosts[h].state == INCOMING) && !hosts[h].is_registered -> register_grant(h) }
  :: d_step { is_undecided(h) && hosts[h].is_destination_ready && !hosts[h].has_paused && !hosts[h].is_resuming -> pause_guest(h) }
  /* The pause deadline, a failed stream, Refused or CancelAttempt. */
  :: d_step { is_undecided(h) -> roll_back(h) }
  /* A failed stream or load, the exit of the VMM, or StopCopy. */
  :: d_step { has_unstarted_copy(h) -> abort_unstarted_copy(h) }
  /* StopCopy or the exit of the guest. */
  :: d_step { hosts[h].state == RUNNING && !hosts[h].is_stopping -> stop_running_copy(h) }
  :: d_step { hosts[h].is_stopping -> clear_copy(h) }
  /* The VMM exits during the Resume that follows Commit, and that ends with ErrNeverRan. */
  :: d_step { has_never_run(h) -> undo_commit(h) }
  :: d_step { hosts[h].state == RELEASED -> query_fence(h) }
  :: d_step { hosts[h].state != NO_COPY -> restart_agent(h) }
  :: d_step { !hosts[h].is_off && power_loss_count < MAX_POWER_LOSSES -> lose_power(h) }
  :: d_step { hosts[h].is_off -> hosts[h].is_off = false }
#ifdef RESUME_ON_TIMEOUT
  :: d_step { hosts[h].state == RELEASED -> hosts[h].state = RUNNING; roll_back(h) }
#endif
#ifdef INFER_COMMIT
  :: d_step { hosts[h].state == LOADED -> grant_index = hosts[h].grant; take_copy(grant_index) }
#endif
  od
}

/*
 * Everything that concerns grant g and host h. The controller's record may be
 * wrong, and a deposed controller may still act, so any command of any issued
 * grant can arrive at any time.
 */
proctype run_commands(byte g; byte h) provided (!have_faults_stopped) {
  do
  /* Hosts 1 and 2 are symmetric until a grant names one. */
  :: d_step { g == issued_grant + 1 && !hosts[h].is_off && (g > 2 || h < 2) -> issue_grant(g, h, false) }
  :: d_step { g == issued_grant + 1 && !hosts[h].is_off && (g > 2 || h < 2) -> issue_grant(g, h, true) }
  :: d_step {
       g <= issued_grant && !grants[g].is_cold_start && !was_sent(g, PREPARE) && h != grants[g].holder &&
       hosts[h].state == RUNNING && !hosts[h].is_stopping && hosts[h].outgoing == 0 && g >= hosts[h].grant_floor ->
       start_attempt(g, h)
     }
  :: d_step { grants[g].is_cold_start && h != grants[g].holder && !hosts[h].is_off -> revoke_grants(g, h) }
  /* A truthful confirm-down. */
  :: d_step { grants[g].is_cold_start && hosts[h].is_off -> grants[g].cleared_hosts = grants[g].cleared_hosts | 1 << h }
  od
}

proctype run_network(byte g) provided (!have_faults_stopped) {
  do
  :: d_step { grants[g].is_cold_start -> start_copy(g) }
  :: d_step { was_sent(g, PREPARE) -> handle_prepare(g) }
  :: d_step { was_sent(g, READY) -> handle_ready(g) }
  :: d_step { was_sent(g, STATE) -> handle_state(g) }
  :: d_step { was_sent(g, IS_LOADED) -> handle_loaded(g) }
  :: d_step { was_sent(g, COMMIT) -> handle_commit(g) }
  :: d_step { can_send_running(g) -> send(g, IS_RUNNING) }
  :: d_step { was_sent(g, IS_RUNNING) -> handle_running(g) }
  :: d_step { was_sent(g, ABORT) -> handle_abort(g) }
  :: d_step { was_sent(g, ABORTED) -> handle_aborted(g) }
  :: d_step { was_sent(g, ACKNOWLEDGE) -> handle_acknowledge(g) }
  :: d_step { grants[g].has_started && fence < g -> fence = g }
#ifdef UNKNOWN_AS_ABORTED
  :: d_step { was_sent(g, UNKNOWN) -> handle_aborted(g) }
#endif
#ifdef ACT_BEFORE_RECORDING
  /* The agent sends Commit, and crashes before it has saved state released. */
  :: d_step { was_sent(g, IS_LOADED) && is_attempt_undecided(g) -> send(g, COMMIT); peer = grants[g].source; restart_agent(peer) }
#endif
  od
}

/* One round without faults: every timer fires and every new message arrives. */
inline run_reliable_round() {
  for (host_index : 0 .. HOST_COUNT - 1) {
    hosts[host_index].is_off = false;
    if
    :: hosts[host_index].is_stopping -> clear_copy(host_index)
    :: is_undecided(host_index) && hosts[host_index].has_paused -> roll_back(host_index)
    :: hosts[host_index].state == RELEASED -> query_fence(host_index)
    :: else
    fi;
    if :: hosts[host_index].is_resuming -> resume_guest(host_index) :: else fi
  }
  for (grant_index : 2 .. LAST_GRANT) {
    grants[grant_index].messages = 0;
    retry_messages(grant_index);
    if :: was_sent(grant_index, IS_LOADED) -> handle_loaded(grant_index) :: else fi;
    if :: was_sent(grant_index, COMMIT) -> handle_commit(grant_index) :: else fi;
    if :: was_sent(grant_index, ABORT) -> handle_abort(grant_index) :: else fi;
    if :: was_sent(grant_index, IS_RUNNING) -> handle_running(grant_index) :: else fi;
    if :: was_sent(grant_index, ABORTED) -> handle_aborted(grant_index) :: else fi;
    if :: was_sent(grant_index, ACKNOWLEDGE) -> handle_acknowledge(grant_index) :: else fi;
    grants[grant_index].messages = 0
  }
}

/* From any state: lose all messages in flight, stop the faults, and check the result. */
inline stop_faults() {
  have_faults_stopped = true;
  for (round_index : 1 .. 3) {
    run_reliable_round()
  }
  no_paused_vm = true;
  executing_count = 0;
  for (host_index : 0 .. HOST_COUNT - 1) {
    executing_count = executing_count + hosts[host_index].is_executing;
    if
    :: hosts[host_index].state == LOADED -> no_paused_vm = false
    :: hosts[host_index].state == RUNNING && !hosts[host_index].is_executing -> no_paused_vm = false
    /* Doubt may remain only if the destination lost its memory before its fence arrived. */
    :: hosts[host_index].state == RELEASED &&
       (grants[hosts[host_index].outgoing].is_boot_current || fence >= hosts[host_index].outgoing) -> no_paused_vm = false
    :: else
    fi
  }
  no_paused_vm = no_paused_vm && (executing_count == 1 || was_guest_ended);
  assert(no_paused_vm)
}

init {
  byte g, h;
  atomic {
    grants[1].is_boot_current = true;
    grants[1].is_registered = true;
    fence = 1;
    hosts[0].state = RUNNING;
    hosts[0].grant = 1;
    hosts[0].grant_floor = 2;
    hosts[0].is_executing = true;
    hosts[0].is_current = true;
    for (h : 0 .. HOST_COUNT - 1) {
      run run_host(h)
    }
    for (g : 2 .. LAST_GRANT) {
      run run_network(g);
      for (h : 0 .. HOST_COUNT - 1) {
        run run_commands(g, h)
      }
    }
  }
#ifndef SAFETY_ONLY
  d_step { stop_faults() }
#endif
}
