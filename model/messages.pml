/* The handlers of the messages of attempt g. A host that is off receives nothing. */

inline handle_prepare(g) {
  if :: can_admit(g) -> create_copy(g, INCOMING) :: else fi
}

inline handle_ready(g) {
  if :: is_attempt_undecided(g) && !SOURCE(g).has_paused -> SOURCE(g).is_destination_ready = true :: else fi
}

inline handle_state(g) {
  if
  :: has_copy(g, INCOMING) && HOLDER(g).is_registered ->
     HOLDER(g).state = LOADED;
     HOLDER(g).is_registered = false;
     HOLDER(g).is_current = grants[g].is_snapshot_current;
     send(g, IS_LOADED)
  :: else
  fi
}

inline handle_loaded(g) {
  if
  :: SOURCE(g).is_off
  :: is_attempt_undecided(g) && SOURCE(g).has_paused -> SOURCE(g).state = RELEASED; send(g, COMMIT)
  :: is_attempt_released(g) -> send(g, COMMIT)
  :: else -> send(g, ABORT)
  fi
}

/* Running can be sent at any time once it is no longer withheld. After a restart that precedes the first step. */
inline take_copy(g) {
#ifndef FORGET_OUTCOME
  grants[g].has_running_outcome = true;
#endif
  HOLDER(g).state = RUNNING;
#ifdef RUNNING_BEFORE_RESUME
  send(g, IS_RUNNING);
#endif
  HOLDER(g).is_resuming = true;
  HOLDER(g).is_withheld = true
}

inline handle_commit(g) {
  if
  :: has_copy(g, LOADED) -> take_copy(g)
  :: else ->
     if
     :: can_send_running(g) -> send(g, IS_RUNNING)
     :: grants[g].has_aborted_outcome -> send(g, ABORTED)
     :: else ->
#ifdef UNKNOWN_AS_ABORTED
        send(g, UNKNOWN)
#else
        skip /* Unknown changes only what the source reports. */
#endif
     fi
  fi
}

inline handle_running(g) {
  if :: is_attempt_released(g) -> peer = grants[g].source; clear_copy(peer) :: else fi;
  if :: !SOURCE(g).is_off -> send(g, ACKNOWLEDGE) :: else fi
}

inline handle_abort(g) {
  if :: has_copy(g, INCOMING) || has_copy(g, LOADED) -> peer = grants[g].holder; clear_copy(peer) :: else fi
}

inline handle_aborted(g) {
  if :: is_attempt_released(g) -> SOURCE(g).state = RUNNING :: else fi;
  if :: is_attempt_undecided(g) -> peer = grants[g].source; roll_back(peer) :: else fi;
  if :: !SOURCE(g).is_off -> send(g, ACKNOWLEDGE) :: else fi
}

inline handle_acknowledge(g) {
  grants[g].has_running_outcome = false;
  grants[g].has_aborted_outcome = false
}

inline retry_messages(g) {
  if :: can_send_running(g) -> send(g, IS_RUNNING) :: else fi;
  if :: grants[g].has_aborted_outcome -> send(g, ABORTED) :: else fi;
  if :: has_copy(g, LOADED) -> send(g, IS_LOADED) :: else fi;
  if :: is_attempt_released(g) -> send(g, COMMIT) :: else fi
}
