/*
 * One migration of a domain that libvirt owns, as internal/vmm/libvirt implements it. libvirt and
 * QEMU act by themselves, and the agents only answer requests for the lease. README.md has the variants.
 */

#define SOURCE      0
#define DESTINATION 1

mtype = { NO_COPY, RUNNING, RELEASED, INCOMING, LOADED };
mtype state[2];

/* QEMU. is_current means that no guest has run since this memory was captured. */
bool is_alive[2], is_executing[2], is_current[2];
/* libvirt. has_lease lasts from a grant until the vCPUs start, and libvirt starts no migration meanwhile. */
bool is_migrating, is_complete, awaits_lease[2], has_lease[2];
/* The gate. Only has_granted survives its agent. */
bool is_open[2], has_granted[2], has_granted_in_migration;
/* The source's attempt, and the destination's withheld answer. */
bool is_attempt_open, has_paused, is_withheld;
/* Each message that was sent can arrive at any time, any number of times, or never. */
bool sent_is_loaded, sent_state, sent_loaded, sent_commit, sent_abort, sent_aborted, sent_running;

hidden byte at_most_one_running_copy, no_rollback, witness_is_unreachable;

inline start_vcpus(host) {
  at_most_one_running_copy = !is_executing[1 - host];
  no_rollback = is_current[host];
  assert(at_most_one_running_copy);
  assert(no_rollback);
  is_executing[host] = true;
  is_current[1 - host] = false
}

inline drop_copy(host) {
  state[host] = NO_COPY;
  is_open[host] = false
}

inline roll_back() {
  state[SOURCE] = RUNNING;
  is_attempt_open = false;
  is_open[SOURCE] = true;
  sent_abort = true
}

inline answer_lease(host) {
  awaits_lease[host] = false;
  has_lease[host] = true;
  has_granted[host] = true;
  has_granted_in_migration = has_granted_in_migration || host == SOURCE
}

inline end_process(host) {
  is_alive[host] = false;
  is_executing[host] = false;
  awaits_lease[host] = false;
  has_lease[host] = false
}

#if defined(SOURCE_WITHOUT_LEASE)
#define MAY_GRANT(host) (is_open[host] || host == SOURCE)
#elif defined(DESTINATION_WITHOUT_LEASE)
#define MAY_GRANT(host) (is_open[host] || host == DESTINATION)
#else
#define MAY_GRANT(host) is_open[host]
#endif

#ifdef IGNORE_RESUME
#define IS_UNTOUCHED true
#else
#define IS_UNTOUCHED !has_granted_in_migration
#endif

#ifdef ABORT_AFTER_GRANT
#define HAS_PROOF true
#else
#define HAS_PROOF !has_granted[DESTINATION]
#endif

active proctype world() {
  d_step {
    state[SOURCE] = RUNNING; state[DESTINATION] = INCOMING;
    is_alive[SOURCE] = true; is_alive[DESTINATION] = true;
    is_executing[SOURCE] = true; is_current[SOURCE] = true;
    is_open[SOURCE] = true; is_attempt_open = true; is_migrating = true
  }
  do
  /* QEMU stops the source. It then completes the migration, or fails it and resumes without a lease. */
  :: d_step { is_migrating && is_executing[SOURCE] -> is_executing[SOURCE] = false }
  :: d_step { is_migrating && is_alive[SOURCE] && !is_executing[SOURCE] -> is_migrating = false; is_complete = true; is_current[DESTINATION] = true }
  :: d_step { is_migrating && is_alive[SOURCE] && !is_executing[SOURCE] -> is_migrating = false; start_vcpus(SOURCE) }
  /* libvirt starts a complete destination, and resumes the source at any time, as after a lost connection. */
  :: d_step { is_complete && is_alive[DESTINATION] && !is_executing[DESTINATION] -> awaits_lease[DESTINATION] = true }
  :: d_step { !is_migrating && is_alive[SOURCE] && !is_executing[SOURCE] -> awaits_lease[SOURCE] = true }
  :: d_step { has_lease[SOURCE] -> has_lease[SOURCE] = false; start_vcpus(SOURCE) }
  :: d_step { has_lease[DESTINATION] -> has_lease[DESTINATION] = false; start_vcpus(DESTINATION) }
  /* An operator suspends a domain. A request is lost with libvirtd or the lease server. A process ends. */
  :: d_step { !is_migrating -> is_executing[SOURCE] = false }
  :: d_step { is_executing[DESTINATION] = false }
  :: d_step { awaits_lease[SOURCE] = false; has_lease[SOURCE] = false }
  :: d_step { awaits_lease[DESTINATION] = false; has_lease[DESTINATION] = false }
  :: d_step { end_process(SOURCE) }
  :: d_step { end_process(DESTINATION) }

  /* The source's agent. After a crash its gate is closed, and it rolls back an undecided attempt. */
  :: d_step { awaits_lease[SOURCE] && MAY_GRANT(SOURCE) -> answer_lease(SOURCE) }
  :: d_step { sent_is_loaded && is_attempt_open && !has_paused && IS_UNTOUCHED ->
#ifndef KEEP_GATE_OPEN
       is_open[SOURCE] = false;
#endif
       has_paused = true; sent_state = true }
  :: d_step { sent_loaded && is_attempt_open && has_paused && state[SOURCE] == RUNNING -> state[SOURCE] = RELEASED; sent_commit = true }
  :: d_step { state[SOURCE] == RUNNING || state[SOURCE] == RELEASED && sent_aborted -> roll_back() }
  :: d_step { state[SOURCE] == RELEASED && sent_running -> drop_copy(SOURCE) }
  :: d_step { is_open[SOURCE] = false; has_granted_in_migration = false; is_attempt_open = is_attempt_open && state[SOURCE] == RELEASED }

  /* The destination's agent. */
  :: d_step { awaits_lease[DESTINATION] && state[DESTINATION] == INCOMING -> sent_is_loaded = true }
  :: d_step { awaits_lease[DESTINATION] && MAY_GRANT(DESTINATION) -> answer_lease(DESTINATION) }
  :: d_step { sent_state && state[DESTINATION] == INCOMING -> state[DESTINATION] = LOADED; sent_loaded = true }
  :: d_step { sent_commit && state[DESTINATION] == LOADED -> state[DESTINATION] = RUNNING; is_withheld = true }
  :: d_step { state[DESTINATION] == RUNNING -> is_open[DESTINATION] = true }
  :: d_step { is_withheld && is_executing[DESTINATION] -> is_withheld = false; sent_running = true }
  :: d_step { state[DESTINATION] == INCOMING || state[DESTINATION] == LOADED && sent_abort -> drop_copy(DESTINATION) }
  :: d_step { state[DESTINATION] == LOADED && !is_alive[DESTINATION] || is_withheld && HAS_PROOF ->
       is_withheld = false; drop_copy(DESTINATION); end_process(DESTINATION); sent_aborted = true }
  :: d_step { is_open[DESTINATION] = false }
#ifdef WITNESS_HANDOFF
  :: d_step { state[SOURCE] == NO_COPY && is_executing[DESTINATION] -> assert(witness_is_unreachable) }
#endif
  od
}
