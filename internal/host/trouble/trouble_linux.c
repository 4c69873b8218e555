// This is C because it runs where Go cannot: inside the runtime's start of a thread, and in a signal handler.

#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { RETRY_MS = 20 };

static _Atomic long patience_ms;
static struct sigaction runtimes_action;

static void stop(const char *line) {
	if (write(STDERR_FILENO, line, strlen(line)) < 0) {}
	_exit(1);
}

void wait_for_threads(long ms) { patience_ms = ms; }

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

// The linker sends the program's own calls of pthread_create here. Go's runtime would give up after 0.2 s, and abort.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
	for (long waited_ms = 0;; waited_ms += RETRY_MS) {
		int slack_ns = prctl(PR_GET_TIMERSLACK); // package sysmon gives Go's monitor a long one, which its threads would inherit
		prctl(PR_SET_TIMERSLACK, 0L);
		int refusal = __real_pthread_create(thread, attributes, run, argument);
		prctl(PR_SET_TIMERSLACK, (long)slack_ns);
		if (refusal != EAGAIN || patience_ms == 0) return refusal;
		if (waited_ms >= patience_ms) stop("tallyboard: the system allows no more threads; end other processes or raise the limit on tasks, and start this again\n");
		struct timespec rest = {0, RETRY_MS * 1000000};
		while (nanosleep(&rest, &rest) && errno == EINTR) {}
	}
}

static void on_bus_error(int signal, siginfo_t *info, void *context) {
	if (info->si_code == BUS_ADRERR) stop("tallyboard: a file that is in use can no longer be read; check the data folder's disk, and start this again\n");
	runtimes_action.sa_sigaction(signal, info, context);
}

void stop_on_unreadable_pages(void) {
	sigaction(SIGBUS, NULL, &runtimes_action); // neither call can fail with these arguments
	struct sigaction action = runtimes_action;
	action.sa_sigaction = on_bus_error;
	sigaction(SIGBUS, &action, NULL);
}
