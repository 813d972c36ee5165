/* The transitions of one host that no message from another host causes. */

inline close_attempt(h) {
  hosts[h].outgoing = 0;
  hosts[h].has_paused = false;
  hosts[h].is_destination_ready = false;
  hosts[h].has_attempt_failed = false
}

/* Destroys the VMM and saves that the host has no copy. */
inline clear_copy(h) {
  close_attempt(h);
  hosts[h].state = NO_COPY;
  hosts[h].grant = 0;
  hosts[h].is_stopping = false;
  hosts[h].is_registered = false;
  hosts[h].is_resuming = false;
  hosts[h].is_withheld = false;
  hosts[h].known_hosts = 0;
  hosts[h].cleared_hosts = 0;
  hosts[h].is_executing = false;
  hosts[h].is_current = false
}

/* The only transition that executes the guest, and so the one that checks safety. */
inline resume_guest(h) {
  at_most_one_running_copy = true;
  no_rollback = hosts[h].is_current;
  for (other : 0 .. HOST_COUNT - 1) {
    at_most_one_running_copy = at_most_one_running_copy && (other == h || !hosts[other].is_executing);
    hosts[other].is_current = (other == h)
  }
  assert(at_most_one_running_copy);
  assert(no_rollback);
  for (other : 2 .. LAST_GRANT) {
    grants[other].is_snapshot_current = false
  }
#ifdef WITNESS_COLD_START
  witness_is_unreachable = !(grants[2].has_started && hosts[h].grant == 3 && grants[3].is_cold_start && !grants[2].is_cold_start);
  assert(witness_is_unreachable);
#endif
#ifdef WITNESS_TWO_HANDOFFS
  witness_is_unreachable = !(hosts[h].grant == 3 && !grants[3].is_cold_start && grants[3].source == 1 && !grants[2].is_cold_start);
  assert(witness_is_unreachable);
#endif
  hosts[h].is_executing = true;
  hosts[h].is_resuming = false;
  hosts[h].is_withheld = false;
  grants[hosts[h].grant].has_started = hosts[h].grant > 1;
  if :: hosts[h].has_attempt_failed -> close_attempt(h) :: else fi
}

inline start_attempt(g, h) {
  grants[g].source = h;
  hosts[h].is_withheld = false;
  hosts[h].outgoing = g;
  hosts[h].grant_floor = g + 1;
  send(g, PREPARE)
}

/* RequestPause, and the transfer's pause and last messages. */
inline pause_guest(h) {
  hosts[h].has_paused = true;
  hosts[h].is_destination_ready = false;
  hosts[h].is_executing = false;
  grants[hosts[h].outgoing].is_snapshot_current = hosts[h].is_current;
  send(hosts[h].outgoing, STATE)
}

inline roll_back(h) {
  send(hosts[h].outgoing, ABORT);
  if
  :: hosts[h].has_paused -> hosts[h].has_attempt_failed = true; hosts[h].is_resuming = true
  :: else -> close_attempt(h)
  fi
}

inline query_fence(h) {
  if :: fence >= hosts[h].outgoing -> clear_copy(h) :: else fi
}

inline abort_unstarted_copy(h) {
  if
  :: hosts[h].state == LOADED -> grants[hosts[h].grant].has_aborted_outcome = true; send(hosts[h].grant, ABORTED)
  :: else
  fi;
  clear_copy(h)
}

inline undo_commit(h) {
  grants[hosts[h].grant].has_running_outcome = false;
  hosts[h].state = LOADED;
  abort_unstarted_copy(h)
}

/* The guest executes until clear_copy, and a Resume in progress may still take effect. */
inline stop_running_copy(h) {
  was_guest_ended = true;
  hosts[h].is_withheld = false;
  hosts[h].is_stopping = true;
  if :: hosts[h].outgoing != 0 -> send(hosts[h].outgoing, ABORT); close_attempt(h) :: else fi
}

/* A crash and Restore. The time between them looks like delayed messages. */
inline restart_agent(h) {
  hosts[h].is_withheld = false;
  hosts[h].is_destination_ready = false;
  if
  :: hosts[h].state == STARTING || hosts[h].state == INCOMING -> clear_copy(h)
  :: hosts[h].state == RUNNING && !hosts[h].is_stopping ->
     hosts[h].is_resuming = true;
     if :: hosts[h].outgoing != 0 -> hosts[h].has_attempt_failed = true; send(hosts[h].outgoing, ABORT) :: else fi
  :: else
  fi
}

inline lose_power(h) {
  power_loss_count++;
  was_guest_ended = true;
  clear_copy(h);
  hosts[h].grant_floor = 0;
  for (other : 2 .. issued_grant) {
    if
    :: grants[other].holder == h ->
       grants[other].is_boot_current = false;
       grants[other].has_running_outcome = false;
       grants[other].has_aborted_outcome = false
    :: else
    fi
  }
  hosts[h].is_off = true
}

inline issue_grant(g, h, is_for_cold_start) {
  issued_grant = g;
  grants[g].holder = h;
  grants[g].is_boot_current = true;
  grants[g].is_cold_start = is_for_cold_start
}

inline create_copy(g, copy_state) {
  peer = grants[g].holder; abort_unstarted_copy(peer);
  HOLDER(g).state = copy_state;
  HOLDER(g).grant = g;
  HOLDER(g).grant_floor = g + 1
}

inline continue_cold_start(h) {
#ifdef NO_BINDING_ANSWERS
  hosts[h].known_hosts = 0;
#endif
  if
  :: (hosts[h].known_hosts & ~hosts[h].cleared_hosts & ~(1 << h)) == 0 ->
     hosts[h].state = RUNNING;
     hosts[h].is_registered = false;
     hosts[h].known_hosts = 0;
     hosts[h].cleared_hosts = 0;
     hosts[h].is_current = true;
     hosts[h].is_resuming = true
  :: else
  fi
}

/* A quorum registers a grant, also repeatedly, only while it is the highest. */
inline register_grant(h) {
  if
  :: hosts[h].grant < highest_registered -> abort_unstarted_copy(h)
  :: else ->
     highest_registered = hosts[h].grant;
     grants[hosts[h].grant].is_registered = true;
     hosts[h].is_registered = true;
     if
     :: hosts[h].state == INCOMING -> send(hosts[h].grant, READY)
     :: else ->
        hosts[h].known_hosts = 0;
        for (other : fence .. LAST_GRANT) {
          hosts[h].known_hosts = hosts[h].known_hosts | grants[other].is_registered << grants[other].holder
        }
        continue_cold_start(h)
     fi
  fi
}

inline start_copy(g) {
  if :: can_admit(g) -> create_copy(g, STARTING) :: else fi;
  if
  :: has_copy(g, STARTING) ->
     HOLDER(g).cleared_hosts = grants[g].cleared_hosts;
#ifdef REGISTER_ONCE
     if :: HOLDER(g).is_registered -> peer = grants[g].holder; continue_cold_start(peer) :: else fi
#else
     /* The registration must follow the answers: a host may have passed the VM on before it gave its own. */
     HOLDER(g).is_registered = false;
     HOLDER(g).known_hosts = 0
#endif
  :: else
  fi
}

/* With discard_released. Without it the command only fails more often. */
inline revoke_grants(g, h) {
  if
  :: hosts[h].grant > g || (hosts[h].state == RUNNING && hosts[h].grant < g) -> hosts[h].is_withheld = hosts[h].is_withheld && hosts[h].grant > g
  :: else ->
     if :: hosts[h].grant_floor < g -> hosts[h].grant_floor = g :: else fi;
     if
     :: hosts[h].grant < g && hosts[h].state == RELEASED -> was_guest_ended = true; clear_copy(h)
     :: hosts[h].grant < g && has_unstarted_copy(h) -> abort_unstarted_copy(h)
     :: else
     fi;
     grants[g].cleared_hosts = grants[g].cleared_hosts | 1 << h
  fi
}
