// Measures how background I/O delays log syncs and random reads on the file system of DIRECTORY.
// Usage: disk-probe DIRECTORY SECONDS VARIANT...   A variant is a list such as "op=new,kib=128,mibs=60".
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
#define MIB (1L << 20)
#define MAX_THREADS 16
#define FILE_BYTES (32 * MIB)
#define DATA_BYTES (256 * MIB)
static const char *directory, *variant;
static volatile int running;
static char *buffer;
static long totalBytes;
typedef struct { long count; int micros[400000]; } Samples;
static Samples syncs, reads;
static long readMicros() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
static int hasOption(const char *option) { return strstr(variant, option) != NULL; }
static long getOption(const char *name, long fallback) { char *p = strstr(variant, name); return p ? atol(p + strlen(name)) : fallback; }
static void check(long result, const char *what) { if (result < 0) { perror(what); exit(1); } }
static char *getPath(char *path, const char *kind, long id, long n) { sprintf(path, "%s/%s-%ld-%ld", directory, kind, id, n); return path; }
static int openFile(const char *kind, long id, long n, int flags) { char p[512]; int fd = open(getPath(p, kind, id, n), O_RDWR | O_CREAT | flags, 0644); check(fd, p); return fd; }
static void fillFile(const char *kind, long id, long n, long bytes) { int fd = openFile(kind, id, n, O_DIRECT); for (long o = 0; o < bytes; o += MIB) check(pwrite(fd, buffer, MIB, o), "fill"); fsync(fd); close(fd); }
static void addSample(Samples *s, long start) { long i = __sync_fetch_and_add(&s->count, 1); s->micros[i % 400000] = readMicros() - start; }
static void *writeLog(void *argument) {
    long id = (long) argument;
    int fd = openFile("log", id, 0, O_DIRECT | (hasOption("log=dsync") ? O_DSYNC : 0)), other = openFile("clean", id, 0, 0);
    for (long offset = 0; running; offset = (offset + 4096) % (15 * MIB)) {
        long start = readMicros();
        check(pwrite(fd, buffer, 8192, offset), "log");
        if (!hasOption("log=dsync")) check(fdatasync(hasOption("log=other") ? other : fd), "sync");
        addSample(&syncs, start);
        usleep(100);
    }
    close(fd); close(other); return NULL;
}
static void *readRandomly(void *argument) {
    char *target = aligned_alloc(4096, 4096); unsigned seed = (long) argument + readMicros();
    int fd = openFile("data", 0, 0, O_DIRECT);
    while (running) { long start = readMicros(); check(pread(fd, target, 4096, rand_r(&seed) % (DATA_BYTES / 4096) * 4096L), "read"); addSample(&reads, start); usleep(200); }
    close(fd); return NULL;
}
static void deleteFile(long id, long n) {
    char p[512]; long step = getOption("step=", 0) * MIB; getPath(p, "new", id, n);
    for (long size = FILE_BYTES - step; step && size > 0; size -= step) if (truncate(p, size) == 0) usleep(step / MIB * 3900);
    unlink(p);
}
static long fileCounts[MAX_THREADS], deletedCounts[MAX_THREADS];
static void *deleteFiles(void *argument) {
    long id = (long) argument;
    while (running) if (deletedCounts[id] < fileCounts[id] - 1) deleteFile(id, deletedCounts[id]++); else usleep(1000);
    return NULL;
}
static void *runBackground(void *argument) {
    long id = (long) argument, size = getOption("kib=", 128) << 10, rate = getOption("mibs=", 0), start = readMicros(), done = 0;
    int isNew = hasOption("op=new"), isCached = hasOption("cached");
    char *target = aligned_alloc(4096, 4 * MIB);
    if (hasOption("idle")) check(syscall(SYS_ioprio_set, 1, 0, 3 << 13), "ioprio");
    while (running) {
        int fd = isNew ? openFile("new", id, fileCounts[id], isCached ? 0 : O_DIRECT) : hasOption("op=read") ? openFile("data", 0, 0, O_DIRECT) : openFile("old", id, 0, O_DIRECT);
        if (hasOption("falloc")) check(fallocate(fd, 0, 0, FILE_BYTES), "fallocate");
        for (long offset = 0; offset < FILE_BYTES && running; offset += size) {
            check(hasOption("op=read") ? pread(fd, target, size, (done + id * FILE_BYTES) % DATA_BYTES) : pwrite(fd, buffer, size, offset), "background");
            if (isCached) sync_file_range(fd, offset, size, 6);
            done += size; __sync_fetch_and_add(&totalBytes, size);
            long wait = rate ? start + done * 1000000 / (rate * MIB) - readMicros() : 0;
            if (wait > 0) usleep(wait);
        }
        if (isNew) { fdatasync(fd); fileCounts[id]++; }
        close(fd);
    }
    free(target); return NULL;
}
static int compare(const void *a, const void *b) { return *(int *) a - *(int *) b; }
static double getPercentile(Samples *s, double p) { long n = s->count < 400000 ? s->count : 400000; qsort(s->micros, n, 4, compare); return n ? s->micros[(long) (n * p)] / 1e3 : 0; }
static void readCounters(long *c) { FILE *f = fopen("/sys/block/vda/stat", "r"); for (int i = 0; i < 17; i++) if (!f || fscanf(f, "%ld", c + i) != 1) c[i] = 0; if (f) fclose(f); }
int main(int count, char **arguments) {
    directory = arguments[1]; double seconds = atof(arguments[2]);
    buffer = aligned_alloc(4096, 4 * MIB); for (long i = 0; i < 4 * MIB; i++) buffer[i] = rand();
    fillFile("data", 0, 0, DATA_BYTES);
    for (int i = 0; i < 10; i++) { fillFile("log", i, 0, 16 * MIB); fillFile("old", i, 0, FILE_BYTES); }
    for (int i = 0; i < 10; i++) fillFile("clean", i, 0, MIB);
    puts("variant MiB/s sync(p50 p99 ms) read(p50 p99) writes/sync");
    for (int v = 3; v < count; v++) {
        variant = arguments[v]; pthread_t threads[4 * MAX_THREADS]; int n = 0; long before[17], after[17];
        syncs.count = reads.count = totalBytes = 0; running = 1; readCounters(before);
        long start = readMicros();
        for (long i = 0; i < getOption("logs=", 5); i++) pthread_create(threads + n++, NULL, writeLog, (void *) i);
        for (long i = 0; i < getOption("readers=", 2); i++) pthread_create(threads + n++, NULL, readRandomly, (void *) i);
        for (long i = 0; hasOption("op=") && i < getOption("jobs=", 5); i++) {
            pthread_create(threads + n++, NULL, runBackground, (void *) i);
            if (hasOption("del")) pthread_create(threads + n++, NULL, deleteFiles, (void *) i);
        }
        usleep(seconds * 1e6); running = 0; long bytes = totalBytes, elapsed = readMicros() - start;
        while (n) pthread_join(threads[--n], NULL);
        readCounters(after);
        printf("%s %ld s %.2f %.1f r %.2f %.1f", variant, bytes * 1000000 / MIB / elapsed, getPercentile(&syncs, .5), getPercentile(&syncs, .99), getPercentile(&reads, .5), getPercentile(&reads, .99));
        if (!hasOption("op=")) printf(" w %.2f", (double) (after[4] - before[4]) / syncs.count);
        puts(""); fflush(stdout);
        for (int i = 0; i < MAX_THREADS; i++) while (deletedCounts[i] < fileCounts[i]) { char p[512]; unlink(getPath(p, "new", i, deletedCounts[i]++)); }
        int fd = openFile("log", 0, 0, 0); fsync(fd); close(fd); usleep(200000);
    }
}
