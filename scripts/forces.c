// What a force costs an event loop, for each way of asking for one. See journal/force-path.md.
//   cc -O2 -pthread forces.c -o forces
//   forces DIRECTORY inline|thread|direct|aio|uring LOGS PACE_US SECONDS
// These ways also use io_uring, but write whole pages, as the daemon does. See journal/mirror-cost.md.
//   page       one copy
//   twice      two copies in one write to one file
//   mirror     a durable write to each of two files, each submitted by itself
//   paired     the same, submitted together
//   one-flush  two plain writes, and then a sync of one file, which only some file systems make enough
//   two-syncs  two plain writes, and then a sync of each file
//   all        those six in turn, for 25 ms each, so that they meet the same noise
// CPU and switches are the whole machine's, so that the kernel's own threads count too.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { FILE_BYTES = 4 << 20, BATCH = 700, SECTOR = 512, PAGE = 4096, SAMPLES = 1 << 22 };
#define MUST(ok) do { if (!(ok)) { perror(#ok); exit(1); } } while (0)
#define WAY(name) (!strcmp(way, name))

enum form { ONE, TWICE, MIRROR, PAIRED, ONE_FLUSH, TWO_SYNCS, FORMS, TURN_US = 25000 };
static const char *forms[FORMS] = {"page", "twice", "mirror", "paired", "one-flush", "two-syncs"};

struct log { int file, mirror, done; long at, len; char *bytes; sem_t asked; pthread_t loop; };
static const char *way;
static double pace, deadline;
static float samples[FORMS][SAMPLES];
static long taken[FORMS];

static double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

static void machine(double *busy_us, long *switches) {
    long user, nice, sys, irq, softirq;
    char line[1 << 16];
    FILE *f = fopen("/proc/stat", "r");
    MUST(fscanf(f, "cpu %ld %ld %ld %*d %*d %ld %ld", &user, &nice, &sys, &irq, &softirq) == 5);
    while (fgets(line, sizeof line, f)) sscanf(line, "ctxt %ld", switches);
    fclose(f);
    *busy_us = 1e6 * (user + nice + sys + irq + softirq) / sysconf(_SC_CLK_TCK);
}

static void force(struct log *log) {
    MUST(pwrite(log->file, log->bytes, log->len, log->at) == log->len && !fdatasync(log->file));
}

static void *force_thread(void *arg) {
    for (struct log *log = arg;; eventfd_write(log->done, 1)) sem_wait(&log->asked), force(log);
}

struct ring { int fd; struct io_uring_params p; char *at; struct io_uring_sqe *entries; unsigned queued; };
#define WORD(ring, offset) ((unsigned *)((ring)->at + (ring)->p.offset))

static void ring_open(struct ring *ring) {
    MUST((ring->fd = syscall(SYS_io_uring_setup, 4, &ring->p)) >= 0);
    ring->at = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring->fd, IORING_OFF_SQ_RING);
    ring->entries = mmap(0, 4 * sizeof *ring->entries, PROT_READ | PROT_WRITE, MAP_SHARED, ring->fd, IORING_OFF_SQES);
    for (int i = 0; i < 4; i++) WORD(ring, sq_off.array)[i] = i;
}

static void ring_push(struct ring *ring, struct io_uring_sqe entry) {
    ring->entries[(*WORD(ring, sq_off.tail))++ % 4] = entry;
    ring->queued++;
}

static void ring_write(struct ring *ring, struct log *log, int file, int flags) {
    ring_push(ring, (struct io_uring_sqe){.opcode = IORING_OP_WRITE, .fd = file, .rw_flags = flags,
        .addr = (long)log->bytes, .len = log->len, .off = log->at, .user_data = log->len});
}

static void ring_sync(struct ring *ring, int file) {
    ring_push(ring, (struct io_uring_sqe){.opcode = IORING_OP_FSYNC, .fd = file, .fsync_flags = IORING_FSYNC_DATASYNC});
}

static void ring_submit(struct ring *ring) {
    MUST(syscall(SYS_io_uring_enter, ring->fd, ring->queued, 0, 0, 0, 0) == ring->queued);
    ring->queued = 0;
}

static void ring_finish(struct ring *ring, int poller) {
    ring_submit(ring);
    while (*WORD(ring, cq_off.head) != *WORD(ring, sq_off.tail)) {
        if (*WORD(ring, cq_off.head) == __atomic_load_n(WORD(ring, cq_off.tail), __ATOMIC_ACQUIRE)) {
            epoll_wait(poller, &(struct epoll_event){0}, 1, -1);
            continue;
        }
        struct io_uring_cqe *answers = (struct io_uring_cqe *)WORD(ring, cq_off.cqes);
        struct io_uring_cqe answer = answers[(*WORD(ring, cq_off.head))++ % ring->p.cq_entries];
        MUST(answer.res == (long)answer.user_data);
    }
}

// FORMS if this way writes no whole pages.
static enum form form_at(double time) {
    enum form form = ONE;
    while (form < FORMS && !WAY(forms[form])) form++;
    return WAY("all") ? (long)(time / TURN_US) % FORMS : form;
}

static void ring_force(struct ring *ring, struct log *log, int poller, enum form form) {
    int syncs_later = form == ONE_FLUSH || form == TWO_SYNCS, flags = syncs_later ? 0 : RWF_DSYNC;
    if (form == TWICE) log->at = 2 * log->at % (FILE_BYTES - 4 * PAGE), log->len *= 2;
    ring_write(ring, log, log->file, flags);
    if (form == MIRROR) ring_submit(ring);
    if (form == MIRROR || form == PAIRED || syncs_later) ring_write(ring, log, log->mirror, flags);
    ring_finish(ring, poller);
    if (!syncs_later) return;
    ring_sync(ring, log->file);
    if (form == TWO_SYNCS) ring_sync(ring, log->mirror);
    ring_finish(ring, poller);
}

static int make_file(void) {
    static char zeros[32 << 10];
    int file = open(".", O_TMPFILE | O_RDWR, 0600);
    MUST(file >= 0);
    for (int at = 0; at < FILE_BYTES; at += sizeof zeros) MUST(write(file, zeros, sizeof zeros) > 0);
    MUST(!fsync(file));
    if (!WAY("inline") && !WAY("thread")) {
        posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        MUST(!fcntl(file, F_SETFL, O_DIRECT));
    }
    return file;
}

static void *loop(void *arg) {
    struct log *log = arg;
    aio_context_t aio = 0;
    struct ring ring = {0};
    int is_paged = form_at(0) < FORMS;
    int has_ring = is_paged || WAY("uring");
    int poller = epoll_create1(0), source = log->done = eventfd(0, 0);
    if (WAY("aio")) MUST(!syscall(SYS_io_setup, 1, &aio));
    if (WAY("thread") || WAY("direct")) pthread_create(&(pthread_t){0}, 0, force_thread, log);
    if (has_ring) ring_open(&ring), source = ring.fd;
    struct epoll_event event = {EPOLLIN | EPOLLET};
    MUST(!epoll_ctl(poller, EPOLL_CTL_ADD, source, &event));
    for (long end = 0; now() < deadline; end = (end + BATCH) % (FILE_BYTES - 4096)) {
        double since = now();
        long unit = WAY("inline") || WAY("thread") ? 1 : is_paged ? PAGE : SECTOR;
        log->at = end / unit * unit;
        log->len = (end + BATCH + unit - 1) / unit * unit - log->at;
        if (WAY("aio")) {
            struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = log->file, .aio_rw_flags = RWF_DSYNC,
                .aio_buf = (long)log->bytes, .aio_nbytes = log->len, .aio_offset = log->at,
                .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = log->done};
            MUST(syscall(SYS_io_submit, aio, 1, &(struct iocb *){&write}) == 1);
        } else if (has_ring) ring_force(&ring, log, poller, form_at(since));
        else if (WAY("inline")) force(log);
        else sem_post(&log->asked);
        if (!WAY("inline") && !has_ring) while (epoll_wait(poller, &event, 1, -1) < 1) {}
        struct io_event result;
        if (WAY("aio")) MUST(syscall(SYS_io_getevents, aio, 1, 1, &result, 0) == 1 && result.res == log->len);
        double took = now() - since;
        int row = WAY("all") ? form_at(since) : 0;
        samples[row][__atomic_fetch_add(taken + row, 1, __ATOMIC_RELAXED) % SAMPLES] = took;
        if (took < pace) usleep(pace - took);
    }
    return 0;
}

static int by_size(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }

int main(int argc, char **argv) {
    MUST(argc == 6 && !chdir(argv[1]));
    way = argv[2], pace = atof(argv[4]);
    MUST(form_at(0) < FORMS || WAY("inline") || WAY("thread") || WAY("direct") || WAY("aio") || WAY("uring"));
    int count = atoi(argv[3]);
    struct log *logs = calloc(count, sizeof *logs);
    for (struct log *log = logs; log < logs + count; log++) {
        log->file = make_file(), log->mirror = make_file();
        log->bytes = memset(aligned_alloc(PAGE, 4 * PAGE), 7, 4 * PAGE);
        sem_init(&log->asked, 0, 0);
    }
    double busy[2];
    long switches[2];
    struct rusage own[2];
    machine(busy, switches), getrusage(RUSAGE_SELF, own);
    deadline = now() + atof(argv[5]) * 1e6;
    for (int i = 0; i < count; i++) pthread_create(&logs[i].loop, 0, loop, logs + i);
    for (int i = 0; i < count; i++) pthread_join(logs[i].loop, 0);
    machine(busy + 1, switches + 1), getrusage(RUSAGE_SELF, own + 1);
#define US(t) (t.ru_utime.tv_sec * 1e6 + t.ru_utime.tv_usec + t.ru_stime.tv_sec * 1e6 + t.ru_stime.tv_usec)
    for (int row = 0, rows = WAY("all") ? FORMS : 1; row < rows; row++) {
        long n = taken[row];
        qsort(samples[row], n, sizeof **samples, by_size);
        printf("%-9s x%d: %.0f/s p50 %.0f p99 %.0f", rows > 1 ? forms[row] : way, count, n * rows / atof(argv[5]),
            samples[row][n / 2], samples[row][n * 99 / 100]);
        if (rows == 1) printf(" cpu %.0f (own %.0f) switches %.1f", (busy[1] - busy[0]) / n, (US(own[1]) - US(own[0])) / n,
            (double)(switches[1] - switches[0]) / n);
        puts("");
    }
}
