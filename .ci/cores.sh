# shellcheck shell=bash

# list_cores prints the number of each core that this process may use, one on a line.
list_cores() {
	taskset -cp $$ | sed 's/.* //' | tr ',' '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }'
}
