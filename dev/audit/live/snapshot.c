// A library for LD_PRELOAD with which a process can be put back to an earlier moment, with all its threads.
//
// On SNAPSHOT_SIGNAL the process halts its threads, and forks a copy. Both connect to the socket that $AUDIT_SNAPSHOTS names, and obey
// snapshots.py. The original is told to go on. The copy waits with no descriptors, until it is given some and is told to go on too.
// x86-64 only.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <time.h>
#include <unistd.h>

enum { SNAPSHOT_SIGNAL = 50, THREADS_MAX = 256, CONTROL_FD = 1000, NS_PER_S = 1000000000 };

enum verb { INSTALL, WATCH, GO_ON };

struct order {
    int32_t verb;
    int32_t fd;       // INSTALL: the number for the attached descriptor. WATCH: the one to watch
    int32_t epoll;    // WATCH: the set to add it to
    uint32_t events;  // WATCH
    uint64_t data;    // WATCH: its token. GO_ON: the nanoseconds by which to put the clocks back
};

static struct thread {
    sigjmp_buf halted_at;
    void *tls;
    int *cleared_at_exit;
    _Alignas(16) char first_stack[16384];
} threads[THREADS_MAX];

static atomic_int slots_taken, threads_halted, snapshots_done;
static _Atomic uint64_t random_state;
static int64_t clocks_behind_ns;
static pid_t first_pid;
static struct sockaddr_un control = {.sun_family = AF_UNIX};
static long (*real_syscall)(long, ...);
static int (*real_clock_gettime)(clockid_t, struct timespec *);

static void find_real_functions(void) {
    real_syscall = dlsym(RTLD_NEXT, "syscall");
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
}

static long must(long result) {
    if (result < 0) _exit(99);
    return result;
}

// Halts any thread but the main one until the snapshot is done. In the copy, a new thread enters it by `resume`.
static void halt(void) {
    volatile int done_before = snapshots_done;
    struct thread *me = &threads[slots_taken++];
    if (me >= threads + THREADS_MAX) must(-1);
    me->tls = __builtin_thread_pointer();
    must(prctl(PR_GET_TID_ADDRESS, &me->cleared_at_exit));
    if (!sigsetjmp(me->halted_at, 0)) threads_halted++;
    while (snapshots_done == done_before) real_syscall(SYS_futex, &snapshots_done, FUTEX_WAIT_PRIVATE, done_before, NULL);
}

static int resume(void *thread) { siglongjmp(((struct thread *)thread)->halted_at, 1); }

// Threads may come and go meanwhile, so it lists them until all but this one have halted.
static void halt_the_others(pid_t pid) {
    static pid_t signalled[4 * THREADS_MAX];
    static _Alignas(8) char names[64 * THREADS_MAX];
    for (int signals = 0;; usleep(100)) {
        int halted = threads_halted, others = 0, tasks = must(open("/proc/self/task", O_RDONLY));
        long length = must(getdents64(tasks, names, sizeof names));
        close(tasks);
        for (char *at = names; at < names + length; at += ((struct dirent64 *)at)->d_reclen) {
            pid_t tid = atoi(((struct dirent64 *)at)->d_name);
            if (tid == 0 || tid == pid) continue;
            others++;
            int index = 0;
            while (index < signals && signalled[index] != tid) index++;
            if (index == signals) tgkill(pid, signalled[signals++] = tid, SNAPSHOT_SIGNAL);
        }
        if (halted == others) return;
    }
}

static void obey(void) {
    for (;;) {
        struct order order;
        _Alignas(struct cmsghdr) char attached[CMSG_SPACE(sizeof(int))];
        struct iovec buffer = {&order, sizeof order};
        struct msghdr message = {.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = attached, .msg_controllen = sizeof attached};
        if (recvmsg(CONTROL_FD, &message, 0) != sizeof order) _exit(98);  // The snapshot was discarded.
        if (order.verb == INSTALL) {
            int fd;
            memcpy(&fd, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof fd);
            if (fd != order.fd) {
                must(dup2(fd, order.fd));
                close(fd);
            }
        } else if (order.verb == WATCH) {
            must(epoll_ctl(order.epoll, EPOLL_CTL_ADD, order.fd, &(struct epoll_event){order.events, {.u64 = order.data}}));
        } else {
            clocks_behind_ns += order.data;
            close(CONTROL_FD);
            return;
        }
    }
}

// Connects, and says which process this is or is a copy of.
static void report(pid_t original) {
    int fd = must(socket(AF_UNIX, SOCK_SEQPACKET, 0));
    must(connect(fd, (struct sockaddr *)&control, sizeof control));
    must(dup2(fd, CONTROL_FD));
    close(fd);
    must(write(CONTROL_FD, &original, sizeof original));
}

static void take_snapshot(pid_t pid) {
    halt_the_others(pid);
    int is_copy = must(real_syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0)) == 0;
    if (is_copy) must(close_range(3, ~0U, 0));
    report(pid);
    obey();
    int shared = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM;
    for (struct thread *each = threads; is_copy && each < threads + threads_halted; each++) {
        char *stack = each->first_stack + sizeof each->first_stack;
        must(clone(resume, stack, shared | CLONE_SETTLS | CLONE_CHILD_CLEARTID, each, NULL, each->tls, each->cleared_at_exit));
    }
    slots_taken = threads_halted = 0;
    snapshots_done++;
    real_syscall(SYS_futex, &snapshots_done, FUTEX_WAKE_PRIVATE, THREADS_MAX);
}

static void on_signal(int number) {
    (void)number;
    int saved_errno = errno;
    pid_t pid = real_syscall(SYS_getpid);
    gettid() == pid ? take_snapshot(pid) : halt();
    errno = saved_errno;
}

// The state of a ring is in the kernel, where a fork does not copy it.
static void refuse_io_uring(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_uring_setup, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof steps / sizeof *steps, steps}));
}

__attribute__((constructor)) static void start(void) {
    find_real_functions();
    strncpy(control.sun_path, getenv("AUDIT_SNAPSHOTS"), sizeof control.sun_path - 1);
    refuse_io_uring();
    must(sigaction(SNAPSHOT_SIGNAL, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_RESTART}, NULL));
}

// A reverted machine has the same process ids as before, draws the same random numbers again, and may have the same time.

pid_t getpid(void) {
    if (!first_pid) first_pid = syscall(SYS_getpid);
    return first_pid;
}

ssize_t getrandom(void *bytes, size_t length, unsigned flags) {
    (void)flags;
    if (!real_syscall) find_real_functions();
    if (!random_state) must(real_syscall(SYS_getrandom, &random_state, sizeof random_state, 0));
    for (size_t index = 0; index < length; index++) {
        uint64_t old = random_state, new;
        do new = old * 6364136223846793005u + 1442695040888963407u;
        while (!atomic_compare_exchange_weak(&random_state, &old, new));
        ((unsigned char *)bytes)[index] = new >> 56;
    }
    return length;
}

long syscall(long number, ...) {
    long words[6];
    va_list arguments;
    va_start(arguments, number);
    for (int index = 0; index < 6; index++) words[index] = va_arg(arguments, long);
    va_end(arguments);
    if (number == SYS_getrandom) return getrandom((void *)words[0], words[1], words[2]);
    if (!real_syscall) find_real_functions();
    return real_syscall(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_clock_gettime) find_real_functions();
    if (real_clock_gettime(clock, time)) return -1;
    if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) {
        int64_t ns = time->tv_sec * NS_PER_S + time->tv_nsec - clocks_behind_ns;
        *time = (struct timespec){ns / NS_PER_S, ns % NS_PER_S};
    }
    return 0;
}
