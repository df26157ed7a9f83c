/* Preloaded into every process of the check: their clocks run at a tenth of the true speed. A notary under memcheck
 * then keeps the deadlines of a session, which stay as they are in a release. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <time.h>

static const int64_t SLOWDOWN = 10, SECOND = 1000000000;

static int (*true_clock_gettime)(clockid_t, struct timespec *);
static long (*true_syscall)(long, ...);

static int64_t nanoseconds(struct timespec time) {
    return time.tv_sec * SECOND + time.tv_nsec;
}

static struct timespec from_nanoseconds(int64_t count) {
    return (struct timespec){count / SECOND, count % SECOND};
}

/* The date is true at START, which the compiler is given in seconds. */
int clock_gettime(clockid_t clock, struct timespec *time) {
    true_clock_gettime = true_clock_gettime ?: dlsym(RTLD_NEXT, "clock_gettime");
    int status = true_clock_gettime(clock, time);
    if (status == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)) {
        int64_t start = clock == CLOCK_REALTIME ? START * SECOND : 0;
        *time = from_nanoseconds(start + (nanoseconds(*time) - start) / SLOWDOWN);
    }
    return status;
}

/* Rust's standard library waits until a reading of the monotonic clock, which the kernel would find long past. */
long syscall(long number, ...) {
    long arguments[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) {
        arguments[i] = va_arg(list, long);
    }
    va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (int)arguments[1] == FUTEX_WAIT_BITSET_PRIVATE && arguments[3]) {
        deadline = from_nanoseconds(nanoseconds(*(struct timespec *)arguments[3]) * SLOWDOWN);
        arguments[3] = (long)&deadline;
    }
    true_syscall = true_syscall ?: dlsym(RTLD_NEXT, "syscall");
    return true_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
