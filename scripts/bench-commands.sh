#!/usr/bin/env bash
# Usage: bench-commands.sh LOADED_DIR EXECUTABLE WORKLOAD[:CORE_COUNT[:COMMAND_CORE]]...
# Runs workloads of "keysweep-sim store commands" side by side, each on its own cores and its own copy of LOADED_DIR,
# which is the result of the workload "load". The commands share the daemon's cores, unless COMMAND_CORE names another.
# $SIM names keysweep-sim, and $FLAGS has further flags for it.
set -euo pipefail
loaded_dir=$1 executable=$2
shift 2
work_dir=$(mktemp -d "$loaded_dir.XXXX")
trap 'rm -rf "$work_dir"' EXIT

for workload in "$@"; do
	cp -al "$loaded_dir" "$work_dir/$workload"
	# Only tables never change. A cold copy may not share their pages.
	shared_files='*.sst'
	[ "$workload" != cold ] || shared_files=
	(cd "$loaded_dir" && find . -type f ! -name "$shared_files" -exec cp --parents --remove-destination -pt "$work_dir/$workload" {} +)
done
sync -f "$work_dir"

first_core=${FIRST_CORE:-0} pids=() exit_code=0
for workload in "$@"; do
	IFS=: read -r name core_count command_core <<<"$workload"
	cores=$first_core-$((first_core + ${core_count:=2} - 1))
	first_core=$((first_core + core_count))
	# shellcheck disable=SC2086
	taskset -c "$cores" "${SIM:-keysweep-sim}" store commands "$work_dir/$workload" "$name" --executable "$executable" --cores "$cores" --command-cores "$command_core" ${FLAGS:-} >"$work_dir/$workload.json" &
	pids+=($!)
done
for pid in "${pids[@]}"; do
	wait "$pid" || exit_code=1
done
for workload in "$@"; do
	jq -c --arg workload "$workload" '{$workload} + .' "$work_dir/$workload.json"
done
exit $exit_code
