# shellcheck shell=bash
# Stands in for systemd and the keysweep user, on a host whose file system starts at $HOST_ROOT. Needs $SERVICE_COMMAND.
set -euo pipefail
export PATH=$HOST_ROOT/usr/local/bin:$PATH

# Points the client at the port that the node chose.
export_api_address() {
  KEYSWEEP_API=$(sed -n 's|^keysweep ready api=http://\([^ ]*\) .*|\1|p' "$HOST_ROOT/stdout")
  export KEYSWEEP_API
}

start_service() {
  : >"$HOST_ROOT/stdout"
  : >"$HOST_ROOT/pid"
  (
    env -u KEYSWEEP_API -u KEYSWEEP_API_TOKEN bash -c "exec $SERVICE_COMMAND" &
    echo $! >"$HOST_ROOT/pid"
    wait $! || true
    rm "$HOST_ROOT/pid"
  ) >"$HOST_ROOT/stdout" 2>>"$HOST_ROOT/stderr" </dev/null &
  until grep -q '^keysweep ready' "$HOST_ROOT/stdout" && [[ -s $HOST_ROOT/pid ]]; do
    [[ -e $HOST_ROOT/pid ]] || { tail -n 3 "$HOST_ROOT/stderr" >&2 && return 1; }
    command sleep 0.05
  done
  export_api_address
}

# Sends the signal $1, and waits for the process to exit.
stop_service() {
  [[ ! -s $HOST_ROOT/pid ]] || kill -s "$1" "$(<"$HOST_ROOT/pid")"
  while [[ -e $HOST_ROOT/pid ]]; do command sleep 0.05; done
}

# Evaluates $CALL_BEFORE_STOP and $CALL_AFTER_START, if they are set.
systemctl() {
  [[ $1 == start ]] || eval "${CALL_BEFORE_STOP-}"
  [[ $1 == start ]] || stop_service TERM
  [[ $1 == stop ]] || start_service
  [[ $1 == stop ]] || eval "${CALL_AFTER_START-}"
}

chown() { :; }

runuser() { "${@:4}"; }

setpriv() { exec "${@:4}"; }

sleep() { command sleep 1; }

[[ ! -e $HOST_ROOT/stdout ]] || export_api_address
