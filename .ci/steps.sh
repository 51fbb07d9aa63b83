# shellcheck shell=bash
# Runs commands in parallel on disjoint cores. With few cores they run one after the other.

source .ci/cores.sh

log_directory=$(mktemp -d)
mapfile -t free_cores < <(list_cores)
readonly log_directory total_core_count=${#free_cores[@]}
declare -A step_cores=()
failed_steps=()

# start_step NAME CORE_COUNT COMMAND... waits for CORE_COUNT free cores, or for all if there are fewer, and starts COMMAND on them.
start_step() {
	local name=$1 core_count=$(($2 < total_core_count ? $2 : total_core_count))
	shift 2
	while ((${#free_cores[@]} < core_count)); do finish_step; done
	local cores=("${free_cores[@]:0:core_count}")
	free_cores=("${free_cores[@]:core_count}")
	{
		local result=passed
		taskset --cpu-list "$(tr ' ' , <<<"${cores[*]}")" bash -c 'printf -v TIMEFORMAT "\n%s" "%0R s, %0U s of user CPU"; time "$@"' "$name" "$@" >"$log_directory/$name" 2>&1 </dev/null || result=FAILED
		echo $result >"$log_directory/$name.result"
	} &
	step_cores[$name]=${cores[*]}
}

# start_real_time_step is start_step for a COMMAND that measures real time, or has timeouts in it.
start_real_time_step() {
	start_step "$1" "$2" .ci/without-steal $((EPOCHSECONDS - SECONDS)) "${@:3}"
}

# finish_step waits for any step, prints its output and its time, and frees its cores.
finish_step() {
	local name='' result
	while [[ -z $name ]]; do
		for candidate in "${!step_cores[@]}"; do [[ ! -s $log_directory/$candidate.result ]] || name=$candidate; done
		sleep 0.2
	done
	result=$(<"$log_directory/$name.result")
	[[ $result == passed ]] || failed_steps+=("$name")
	echo "=== $name"
	head -n -1 "$log_directory/$name"
	printf '%-24s %s in %s\n' "$name" "$result" "$(tail -n 1 "$log_directory/$name")" | tee -a "$log_directory/summary"
	# shellcheck disable=SC2206 # The value is a list of numbers.
	free_cores+=(${step_cores[$name]})
	unset "step_cores[$name]"
}

# finish_steps_except [PATTERN] waits for all steps whose name PATTERN does not match.
finish_steps_except() {
	while grep -qvx -e "${1:-}" -e '' <<<"$(printf '%s\n' "${!step_cores[@]}")"; do finish_step; done
}

# report_steps prints the time of each step, and fails if one has failed. Failures come last, for logs that keep only their end.
report_steps() {
	echo "=== summary after $SECONDS s on $total_core_count cores"
	cat "$log_directory/summary"
	for name in "${failed_steps[@]}"; do
		echo "=== failures of $name"
		grep -vE '^(ok|\?|pass) ' "$log_directory/$name" | cut -c 1-400 | tail -n 40
		grep -E -m 4 -A 12 -e '--- FAIL|^panic:|^fatal error:|DATA RACE' "$log_directory/$name" | cut -c 1-400 || true
	done
	rm -r "$log_directory"
	((${#failed_steps[@]} == 0))
}
