# Prints one line for each failed test in the *.failures files of .ci/run: its name and its first error.
# A failed step without a failed test gets its first line of output. The lines share size_limit characters.
# Beyond max_listed_count failures, those with the same error share a line.

BEGIN { max_listed_count = 12 }

function add_failure(name) {
	names[++failure_count] = name
	is_error = 0
}

function trim(text) {
	gsub(/[ \t]+/, " ", text)
	sub(/^ /, "", text)
	return text
}

/^==== lane / {
	lane = substr($3, 1, length($3) - 1)
	add_failure(lane)
	is_step = 1
	next
}

/^ *--- FAIL: / {
	# A test replaces its step, and a subtest its parent.
	if (is_step || (index($3, test_name "/") == 1 && !(failure_count in errors))) {
		delete outputs[failure_count--]
	}
	test_name = $3
	is_step = 0
	add_failure(lane " " test_name)
	next
}

/^(FAIL|==|exit status)/ || /localtest\.go:[0-9]+: log of / || /^ *time=/ {
	is_error = 0
	next
}

/\tError: / && !(failure_count in errors) {
	errors[failure_count] = trim(substr($0, index($0, "Error:") + 6))
	is_error = 1
	next
}

is_error && /^ +\t/ {
	sub(/\tMessages: /, "")
	if ($0 !~ /\tTest: /) errors[failure_count] = errors[failure_count] " " trim($0)
	next
}

# Go lists the tests that a timeout has interrupted, and does not fail them.
/^\t\tTest[^ ]+ \([0-9hms]+\)$/ {
	timeout_message = errors[failure_count]
	if (is_step) failure_count--
	is_step = 0
	add_failure(lane " " $1)
	errors[failure_count] = timeout_message
	next
}

/^(panic: |WARNING: DATA RACE)/ && !(failure_count in errors) { errors[failure_count] = $0 }

{ is_error = 0 }

NF > 0 && !(failure_count in outputs) && (is_step || /\.go:[0-9]+: ./) && !/expected failure: / { outputs[failure_count] = trim($0) }

END {
	for (failure = 1; failure <= failure_count; failure++) {
		message = failure in errors ? errors[failure] : outputs[failure]
		sub(/^(Should be (true|false)|Received unexpected error:) /, "", message)
		if (failure_count > max_listed_count && message in line_of_message) {
			repetition_counts[line_of_message[message]]++
		} else {
			line_of_message[message] = ++line_count
			line_names[line_count] = names[failure]
			line_messages[line_count] = message
			size_limit -= length(names[failure]) + 3
		}
	}
	for (line = 1; line <= line_count; line++) {
		suffix = line in repetition_counts ? " and " repetition_counts[line] " more" : ""
		print line_names[line] suffix ": " substr(line_messages[line], 1, size_limit > 40 * line_count ? size_limit / line_count : 40)
	}
}
