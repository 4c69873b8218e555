package sandbox

/*
#include <errno.h>
#include <signal.h>
#include <unistd.h>

enum { EXIT_TROUBLE = 1, EXIT_MODEL_CRASHED = 77 };

static __thread volatile int in_model;

static void enter_model(void) { errno = 0; in_model = 1; }

// Returns whether an allocation has failed since enter_model.
static int leave_model(void) { in_model = 0; return errno == ENOMEM; }

// A positive si_code means that the processor raised the signal: nobody sent it.
static void on_fault(int signal, siginfo_t *info, void *context) {
	_exit(in_model && info->si_code > 0 && errno != ENOMEM ? EXIT_MODEL_CRASHED : EXIT_TROUBLE);
}

static int catch_faults(void) {
	struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
	return sigaction(SIGFPE, &action, NULL) || sigaction(SIGSEGV, &action, NULL);
}
*/
import "C"

import (
	"errors"
	"runtime"
)

// This file decides whether the model or the machine is to blame for a failure.
// A mistake one way turns a bad day into a count. A mistake the other way lets a
// model silence a hospital when it sees a certain patient, which is a message.
// The runtime's error text cannot decide, since a model can write part of it.

// The child's exit statuses.
const (
	exitTrouble      = C.EXIT_TROUBLE
	exitModelCrashed = C.EXIT_MODEL_CRASHED
)

var errOutOfMemory = errors.New("out of memory")

// catchFaults makes a fault inside [attempt] end the process with
// exitModelCrashed. Dividing the least integer by -1 is one such fault.
func catchFaults() error {
	if C.catch_faults() != 0 {
		return errors.New("cannot catch faults")
	}
	return nil
}

// attempt makes a call into the runtime on the model's behalf. A failure is the
// model's own unless an allocation failed, which the thread's errno shows.
func attempt(call func() error) (ok bool, trouble error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	C.enter_model()
	err := call()
	if outOfMemory := C.leave_model() != 0; err != nil && outOfMemory {
		return false, errOutOfMemory
	}
	return err == nil, nil
}
