// The forker is the one part of Tallyboard that is not Go, because Go cannot fork.
//
// Setting ONNX Runtime up takes ten times as long as running most models, and no process may see two
// of them. So one process sets it up, before Go's own runtime has started, and then copies itself for
// each run. A copy returns from the constructor below, and goes on as an ordinary Go program: see
// child.go. The forker itself never meets a model or a record.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <malloc.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "forker.h"

// Places in the runtime's table of functions, which its C API only ever adds to.
enum { CREATE_ENV = 3, CREATE_SESSION_FROM_ARRAY = 8, CREATE_SESSION_OPTIONS = 10, SET_INTRA_OP_THREADS = 24 };
enum { LOG_FATAL = 4, TIMER_SLACK_NS = 2000000, HEAP_STEP_BYTES = 16 << 20 };

// warm_up builds the runtime's tables of operators and kernels, and starts no thread.
// If it fails, each copy finds the same trouble for itself, and says what it is.
static void warm_up(const char *library, const char *model, size_t size) {
	void *handle = dlopen(library, RTLD_LAZY);
	void **(*get_base)(void) = handle ? dlsym(handle, "OrtGetApiBase") : NULL;
	void **api = get_base ? ((void **(*)(uint32_t))get_base()[0])(1) : NULL;
	if (!api) return;

	void *(*create_env)(int, const char *, void **) = api[CREATE_ENV];
	void *(*create_options)(void **) = api[CREATE_SESSION_OPTIONS];
	void *(*set_threads)(void *, int) = api[SET_INTRA_OP_THREADS];
	void *(*create_session)(void *, const void *, size_t, void *, void **) = api[CREATE_SESSION_FROM_ARRAY];
	void *env, *options, *session;
	if (create_env(LOG_FATAL, CHILD_NAME, &env) || create_options(&options) || set_threads(options, 1)) return;
	create_session(env, model, size, options, &session);
}

// flush_denormals sets whether this thread, and those that it starts, read and write denormal numbers as zero.
// A processor may take a hundred times as long over them, and a model can choose which records meet one.
void flush_denormals(int on) {
#if defined(__x86_64__)
	enum { FLUSH_TO_ZERO = 1 << 15, DENORMALS_ARE_ZERO = 1 << 6 };
	unsigned control = __builtin_ia32_stmxcsr(), both = FLUSH_TO_ZERO | DENORMALS_ARE_ZERO;
	__builtin_ia32_ldmxcsr(on ? control | both : control & ~both);
#elif defined(__aarch64__)
	enum { FLUSH_TO_ZERO = 1 << 24 };
	unsigned long control;
	__asm__ volatile("mrs %0, fpcr" : "=r"(control));
	__asm__ volatile("msr fpcr, %0" : : "r"(on ? control | FLUSH_TO_ZERO : control & ~(unsigned long)FLUSH_TO_ZERO));
#endif
}

// receive_socket returns the next copy's end of its socket, or -1 once the parent has gone.
// With it comes how much lower than the forker's that copy's priority is to be.
static int receive_socket(unsigned char *lower) {
	union { struct cmsghdr header; char space[CMSG_SPACE(sizeof(int))]; } control;
	struct iovec data = {lower, 1};
	struct msghdr message = {.msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
	int fd = -1;
	if (recvmsg(PARENT_FD, &message, 0) == 1 && CMSG_FIRSTHDR(&message)) memcpy(&fd, CMSG_DATA(&control.header), sizeof fd);
	return fd;
}

__attribute__((constructor)) static void serve_copies(int argc, char **argv) {
	if (argc != CHILD_ARGUMENTS || strcmp(argv[0], CHILD_NAME) != 0) return;

	// Go's monitor thread would wake every 20 microseconds of a copy's short life.
	prctl(PR_SET_TIMERSLACK, TIMER_SLACK_NS);

	// One heap, which keeps what is freed, spares each copy a dozen calls to map and unmap memory.
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, HEAP_STEP_BYTES);
	mallopt(M_TRIM_THRESHOLD, 4 * HEAP_STEP_BYTES);

	char model[MAX_TRIAL_BYTES];
	ssize_t size = recv(PARENT_FD, model, sizeof model, 0);
	if (size > 0) warm_up(argv[1], model, size);

	unsigned char lower;
	for (int fd; (fd = receive_socket(&lower)) >= 0; close(fd)) {
		// With CLONE_PARENT the copy is the hospital's own child, to kill, reap and account for.
		int32_t pid = syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0);
		if (pid == 0) {
			// This also closes the copy's way to ask for more copies.
			if (dup2(fd, PARENT_FD) < 0 || close(fd) || prctl(PR_SET_PDEATHSIG, SIGKILL)) _exit(1);
			// Go has no threads yet, so all of them inherit these.
			if (nice(lower) < 0) {}
			flush_denormals(1);
			return;
		}
		if (send(PARENT_FD, &pid, sizeof pid, 0) < 0) break;
	}
	_exit(0);
}
